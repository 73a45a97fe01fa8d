# A flipped bit in a stream's table, or in a table of windows, gives a wrong exact answer

- **Status:** fixed
- **Class:** 2
- **Reported as:** streams 6
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_damage.py::test_a_flipped_bit_in_a_table_of_records_or_of_windows_is_never_shown`, `tests/faults/test_stream_damage.py::test_a_damaged_file_is_not_merged_and_does_not_stop_other_merges`, `crates/storage/src/tables/seal.rs::no_flipped_bit_gives_another_value_or_other_statistics`

**How it showed.** With one bit flipped in a file, a query gave another id as `final`.

**Cause.** Those Parquet files had no checksums.

**Fix.** Each file carries a hash of every column chunk and of its footer, in a place that other readers of Parquet pass
over. They are checked whenever a column is decoded or a file indexed. A damaged file is kept out of merges, and the
table goes on.

**Cost.** Each column chunk that is decoded is also read and hashed once. Files that 96875c7 wrote [have no
checksums](streams-old-files-have-no-checksums.md) unless they are merged.

**Attacked.** By running: a random bit was flipped in every file of the records, the rejected lines, the windows, their table, the sample
and the indexes, one kind at a time and twice each at most. Each query gave the same answer or named a damaged file.
