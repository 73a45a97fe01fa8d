# Outer joins count some rows twice and drop others if a node dies while the table's sample is out of reach

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/faults/test_reruns.py::test_two_left_joins_count_each_row_once_when_a_sampled_chunk_is_mapped_again`, `crates/sql/src/execution/stages/placement.rs::a_chunk_s_free_rows_go_to_the_same_partitions_in_any_order`

**How it showed.** Two `LEFT JOIN`s over 6,000,000 sampled rows, some with NULL keys. With one node killed while S3 stalled for 15 s, the
exact counts added up to 5,999,822 or 6,000,264, in every run. Either fault alone was harmless.

**Cause.** A sample's block is one batch from its file, and many when it is drawn from the table. A broadcast outer join orders its rows
batch by batch, and a staged mapper chose the partition of a NULL key by the row's position. So two attempts gave different slices, and
SQL's digest is always 0.

**Fix.** `Placement` alone decides where such rows go, and no longer by their order. A small chunk sends them all to one partition, and a
large one sorts them by every column before it divides them. That covers rows that are only stored too. [The
decision](../600-where-free-rows-go.md) lists the other places that were examined.

**Cost.** That sort, for a table of under two chunks a partition. An early cut of few chunks keeps fewer partitions busy. Neither was
measured.
