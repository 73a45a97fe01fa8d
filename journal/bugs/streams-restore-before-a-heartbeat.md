# A restore of etcd loses records if no heartbeat was recorded after its backup

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/faults/test_restores.py::test_no_log_is_trimmed_before_a_heartbeat_rules_out_the_backups_that_need_it`, `tests/faults/test_restores.py::test_no_stream_is_said_to_be_created_before_a_heartbeat_rules_out_the_backups_that_lack_it`

**How it showed.** With heartbeats blocked from the backup on, a record was acknowledged, put in the table and trimmed from the
log. The node was killed, and started on the restored etcd. The table was then empty. Without the block, all of that must happen
within a second.

**Cause.** A backup is refused only if a heartbeat came after it. [Windows wait for one](windows-reissued-after-restore.md), but trims
did not. Nor did the creation of a stream, which the restored etcd would not know.

**Fix.** A table writer waits for the next heartbeat before it trims the log or deletes decisions. Creating or recovering a stream
records one before it replies. So a backup that passes has each stream that was said to exist, and the log has all that its
table lacks. [Two other kinds of restore](streams-restore-of-both-stores.md) still pass.

**Cost.** A log is trimmed a second or two later, and not at all while no heartbeat can be recorded. Every 10 s, each partition
makes two or three more reads of etcd, and one or two listings of the store. Creating a stream takes two more requests to each.
