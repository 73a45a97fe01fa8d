# With a clock that is two seconds out, an exact answer holds part of a file that is still growing

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/faults/test_table_clocks.py::test_a_file_that_is_growing_is_left_for_later_though_the_nodes_clock_is_two_seconds_out`

**How it showed.** A writer appended to a CSV file four times a second, on a file system that is treated as NFS is (ramfs). The node's clock
was 2 s fast, or slow. A `final` with no warning counted the file, and read a torn `1000` as `10`. With the right time the file is left for
later.

**Cause.** `is_unfinished` in `storage/src/tables/source/unfinished.rs` shortens its quiet second by the distance between the node's date
and the file's, in either direction. So a skew of a second leaves no wait at all. By reading, at ten minutes a Parquet file that is being
written counts as corrupt.

**Tried.** Nothing yet.
