# A damaged page of decisions stops a partition for ever, with no warning

- **Status:** fixed
- **Class:** 3
- **Reported as:** streams 12
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_damage.py::test_a_damaged_page_of_decisions_does_not_silently_stop_a_stream_for_ever`

**How it showed.** After a restart, batches got 200 and never reached the table.

**Cause.** The sequencer retried for ever to read a page that nobody would write again.

**Fix.** Each page is stored twice. If both copies are lost, the partition stops and says so, since without the page's
keys a batch could count twice; what its log holds still reaches the table.

**Cost.** One more small write for every 32 decisions.

**Attacked.** By running: with one page emptied and another's copy deleted, a restarted node still knew the keys in both, and a query from
the start counted every record.
