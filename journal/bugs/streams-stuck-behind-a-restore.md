# A restore from before an alteration or a drop leaves its stream stuck, and called `running`

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_recovery_steps.py::test_restored_stores_read_the_later_records_from_the_log_or_say_why_not`, `tests/faults/test_recovery_steps.py::test_a_stream_that_a_restore_brings_back_takes_records_or_says_why_not`, `tests/faults/test_restored_streams.py::test_a_column_that_was_added_after_the_backup_comes_back_with_its_values`

**How it showed.** Every batch got 503, `stream list` had no warning, and `stream resume` found nothing to do.

**Cause.** A batch with more columns than its stream, and a log whose folder is gone, are transient failures without end.

**Fix.** A sequencer that meets a batch with further columns adds them to its stream, so every record and value is read. A stream whose own log is gone has a warning.
Once the operator has made an embedded log's folder again, its partition halts and says why, and can be resumed. See [the decision](../681-what-a-restore-forgets.md).

**Cost.** A stream's status asks Kafka two more questions.
