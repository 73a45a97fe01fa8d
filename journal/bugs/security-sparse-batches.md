# One acknowledged batch of sparse records kills each node that sequences it

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 2
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_large_values.py::test_parsing_a_batch_of_sparse_records_stays_within_memory`, `tests/faults/test_large_values.py::test_a_logged_batch_does_not_kill_each_sequencer_in_turn`, `crates/storage/src/streams/tests.rs::a_huge_batch_of_sparse_records_that_is_already_logged_is_held_in_little_memory`

**How it showed.** 880,000 lines with only a time, sent to a stream of 100 decimals, took 1.4 GiB to decode, again after
every restart.

**Cause.** Only the lines and the compressed message were limited, and a missing value takes its column's full width.

**Fix.** A batch whose lines times the stream's fixed width pass 64 MiB gets 413 from every node, before anything is
stored. A Kafka topic's chunks count that width too. A larger batch that is already in a log is decoded a column at a
time, and held run-end encoded (`streams/sparse.rs`). Checked by hand with 820,000 such records logged by 96875c7: the
new build counted and summed them all, and peaked at 182 MiB.

**Cost.** A sender must split a batch that gets 413. A stream of 100 decimals takes about 41,000 lines at a time. No
format changes.

**Attacked.** By running. A stream cannot have a list of structs, which would get round the count of lines. Rejected lines
[could repeat a long name](security-rejections-repeat-a-long-name.md).
