# `stream recover` lets the retention delete records that an open window needs, or that are not due

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_recovery_steps.py::test_a_recovery_keeps_the_records_of_an_open_window`, `tests/faults/test_recovery_steps.py::test_an_outage_does_not_count_towards_a_recovered_streams_retention`

**How it showed.** Seconds after a recovery by the manual, the table was empty. A plain restart kept every record.

**Cause.** The pins and the retention's clock were only in etcd. (By reading.)

**Tried.** Nothing yet.
