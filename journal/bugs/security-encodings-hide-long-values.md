# Long values that a Parquet encoding hides make a node restart

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](security-long-parquet-values.md)
- **Tests:** `tests/faults/test_large_values.py::test_long_values_that_an_encoding_hides_are_read_within_memory`, `tests/faults/test_large_values.py::test_the_nulls_of_a_wide_column_that_a_file_lacks_stay_within_memory`

**How it showed.** Lists of 20,000 zeros, a struct of long strings from DuckDB, strings with shared prefixes, and fixed-length
values that repeat or that a file lacks. Each took a node of 512 MiB so far past its budget that it restarted, at `table add` or at
a query, and the query failed.

**Cause.** [A batch was sized](security-long-parquet-values.md) by the bytes that the footer states, which are those of the encoded values. And
a column was not counted if its file spelt its name in another case.

**Fix.** Every value counts at least its type's width (`parquet/row_bytes.rs`). Where the footer gives no length for a dictionary's
strings, the mean of its entries is used, and for shared prefixes that of the first 16 rows.

**Cost.** For such a column of strings, if our own dictionary reader declines it, one page is decompressed twice for each block.
A block in the middle of a row group with shared prefixes also reads the group's first page, which may take further requests. One
very long entry in a small dictionary makes the batches of all its row group small, and keeps them out of the cache.
Blocks are as before, so a query that aggregates the long values themselves holds a block of them, and may fail for memory.

**Attacked.** By running 230 queries on 11 files from Arrow, DuckDB and Polars, on a disk and in S3, before and after the fix. They had
both versions of pages, shared prefixes, dictionaries that overflow, no statistics, lists, maps, structs, columns of only NULLs, and
row groups of many blocks. Every answer was the same, and the most that requests grew was from 90 to 93. Files with one entry of 300 KB in a
small dictionary took up to 1.9 s where they had taken 0.5, on busy cores. No file from Spark or Hive was tried.
