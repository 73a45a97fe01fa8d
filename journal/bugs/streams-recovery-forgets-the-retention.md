# `stream recover` lets the retention delete records that an open window needs, or that are not due

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_recovery_steps.py::test_a_recovery_keeps_the_records_of_an_open_window`, `tests/faults/test_recovery_steps.py::test_an_outage_does_not_count_towards_a_recovered_streams_retention`

**How it showed.** Seconds after a recovery by the manual, the table was empty. A plain restart kept every record.

**Cause.** The pins and the retention's clock were only in etcd.

**Fix.** A checkpoint holds its partition's pins and the retention's clock, and is written again when the pins change. A recovery restores the pins as *orphans*.
An orphan holds until a job of its name runs, or the stream has run for a day. The pin of a job that ends while its stream is halted becomes an orphan too.
A checkpoint from before format 6 pins everything for that day, and starts the retention afresh.

By reading, a query that was submitted after the last checkpoint, so in the last 10 s, has no pin to restore.

**Cost.** An unnamed query's records stay for the whole day. Each partition reads etcd once or twice more every 10 s. Pins and checkpoints have new fields, in format 6.
