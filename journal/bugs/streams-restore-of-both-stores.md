# An old backup of etcd loses records if the shared store is restored with it, and is noticed late if it is restored under running nodes

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/faults/test_restores.py::test_a_restore_of_etcd_together_with_the_shared_store_loses_no_record`, `tests/faults/test_restores.py::test_a_log_that_is_ahead_of_the_stores_stops_the_start_until_its_loss_is_accepted`, `tests/faults/test_restores.py::test_a_running_node_never_serves_an_older_version_of_a_table_than_it_has`, `tests/faults/test_restores.py::test_a_backup_of_both_stores_and_the_log_starts_as_it_was`

**How it showed.** Both stores were backed up. A record was then acknowledged, put in the table and trimmed from the log. On the two
restored stores the node started, and its table was empty.

In the second case, etcd's old values were put back under three running nodes,
as a restore with a raised revision would. A query counted 0 of 20 records, as its exact answer. All three nodes had exited after 1.2 s,
and the table's files were all still there.

**Cause.** Each store is checked against the other, so two that go back together agree. A running node notices at once only a
revision that falls. Otherwise it goes on until it next compares the stores.

**Fix.** A node does not start if a log has been trimmed beyond its stream's table, and says how many messages are missing. A running node
remembers the latest version of each table that it has seen, and stops rather than serve an earlier one. If the log is restored with both
stores, the cluster is the backup that was asked for, and starts. [Entry 112](../112-witnesses-of-a-restore.md) has the options and the limits.

**Limit.** Nothing brings the records back: once the log is trimmed, their only copy is in the store that the restore overwrote.
