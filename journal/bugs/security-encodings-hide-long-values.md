# Long values that a Parquet encoding hides make a node restart

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Tests:** `tests/faults/test_large_values.py::test_long_values_that_an_encoding_hides_are_read_within_memory`, `tests/faults/test_large_values.py::test_the_nulls_of_a_wide_column_that_a_file_lacks_stay_within_memory`

**How it showed.** Lists of 20,000 zeros, a struct of long strings from DuckDB, strings with shared prefixes, and fixed-length
values that repeat or that a file lacks. Each took a node of 512 MiB so far past its budget that it restarted, at `table add` or at
a query, and the query failed.

**Cause.** [A batch was sized](security-long-parquet-values.md) by the bytes that the footer states, which are those of the encoded values. And
a column was not counted if its file spelt its name in another case.

**Fix.** Every value counts at least its type's width (`parquet/row_bytes.rs`). Where the footer gives no length for a dictionary's
strings, the mean of its entries is used, and for shared prefixes that of the first 16 rows.

**Cost.** For such a column of strings, if our own dictionary reader declines it, one page is decompressed twice for each block.
Blocks are as before, so a query that aggregates the long values themselves holds a block of them, and may fail for memory.
