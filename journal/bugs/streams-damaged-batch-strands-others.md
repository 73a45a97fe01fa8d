# One damaged batch in the log keeps all later ones out of the table

- **Status:** fixed
- **Class:** 1
- **Reported as:** streams 12
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_damage.py::test_one_damaged_batch_in_the_log_does_not_take_the_later_ones_with_it`, `tests/faults/test_stream_damage.py::test_what_is_left_in_a_stopped_partitions_log_reaches_the_table_once`

**How it showed.** Five batches were acknowledged and the first was damaged. The stream stopped, and the other four
could never be read.

**Cause.** The table took only whole chunks, in order.

**Fix.** Once a partition of a stream's own log has stopped, its table writer moves every whole batch to the table,
leaves out duplicates, and notes each lost offset in `NAME_rejected`. Windows stay stopped, since they would be short.

**Cost.** Salvaged records are not in the stream's four counts, and their `_timing` may be `on_time` where it would have
been `late`.

**Attacked.** By running: with one batch damaged, one offset missing and every batch repeated, the salvage was killed twice and taken over. The
rejected lines of the whole batches and the two losses were each noted once. So was each whole record. A repeat of the damaged batch is left out, though it could replace it.
