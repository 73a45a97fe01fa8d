# Outer joins count some rows twice and drop others if a node dies while the table's sample is out of reach

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/faults/test_reruns.py::test_two_left_joins_count_each_row_once_when_a_sampled_chunk_is_mapped_again`

**How it showed.** Two `LEFT JOIN`s over 6,000,000 sampled rows, some with NULL keys. With one node killed while S3 stalled for 15 s, the
exact counts added up to 5,999,822 or 6,000,264, in every run. Either fault alone was harmless.

**Cause.** A sample's block is one batch from its file, and many when it is drawn from the table. A broadcast outer join orders its rows
batch by batch, and a staged mapper chose the partition of a NULL key by the row's position. So two attempts gave different slices, and
SQL's digest is always 0. (By reading.)

**Tried.** Nothing yet.
