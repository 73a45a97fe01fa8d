# After `stream resume`, windows can lack a record that the stream's table has as on time

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** an audit
- **Tests:** `tests/faults/test_resumed_streams.py::test_no_window_lacks_a_salvaged_record_that_the_log_then_loses_too`

**How it showed.** `python -m audit.streams --setup embedded --seed 11 --seconds 70` broke "windows agree with a resumed table" in three of six rounds. Each time,
the record's batch was appended just after a lost offset, got no 200, and was sent again with its key after the resumption. The table has it once, as on time. A query
with `--since start` has its neighbours, and not it.

**Cause.** The table salvaged the batch, and the log then lost it too. The resumption was rightly a break, but took its greatest event time from what the log
still held. So the first window after the break was taken for whole, though the salvaged record belonged in it.

**Fix.** The table's manifest keeps the greatest time of what it salvages, and the resumption takes that on. A manifest of `6bb287f8` lacks that time, so this
holds for what is salvaged after the upgrade.

**Cost.** A query after such a break starts at a later window.
