# With a clock that is two seconds out, an exact answer holds part of a file that is still growing

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/faults/test_table_clocks.py::test_a_file_that_is_growing_is_left_for_later_though_the_nodes_clock_is_two_seconds_out`, `tests/faults/test_table_clocks.py::test_a_new_file_is_watched_for_a_second_whatever_the_nodes_clock_says`

**How it showed.** A writer appended to a CSV file four times a second, on a file system that is treated as NFS is (ramfs). The node's clock
was 2 s fast, or slow. A `final` with no warning counted the file, and read a torn `1000` as `10`. With the right time the file is left for
later.

**Cause.** `is_unfinished` in `storage/src/tables/source/unfinished.rs` shortens its quiet second by the distance between the node's date
and the file's, in either direction. So a skew of a second leaves no wait at all. By reading, at ten minutes a Parquet file that is being
written counts as corrupt.

**Fix.** A new file is watched for a whole second by the monotonic clock, unless it seems over two days old. One that
[ends within a line](tables-anothers-open-file-is-whole.md) is left for later anyway, so no pause of the test's writer can change its outcome.

The test once failed with a refused submit, in place of the wrong rows. That was the same bug: the table took the file, which grew
again, and so counted as lost. With a write every 17 ms, 73 of 150 submits to `6bb287f8` were refused so. With the fix, all 150 were right.

**Cost.** A check that finds recent text files on NFS, or another user's, takes a second, however many there are.
