# A restore from before an alteration or a drop leaves its stream stuck, and called `running`

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_recovery_steps.py::test_restored_stores_read_the_later_records_from_the_log_or_say_why_not`, `tests/faults/test_recovery_steps.py::test_a_stream_that_a_restore_brings_back_takes_records_or_says_why_not`

**How it showed.** Every batch got 503, `stream list` had no warning, and `stream resume` found nothing to do.

**Cause.** A batch with more columns than its stream, and a log whose folder is gone, are transient failures without end. (By reading.)

**Tried.** Nothing yet.
