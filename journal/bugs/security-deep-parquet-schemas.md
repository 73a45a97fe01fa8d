# A deeply nested Parquet file kills every node at `table add`

- **Status:** fixed
- **Class:** 3
- **Reported as:** tables 9
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/faults/test_large_values.py::test_a_deeply_nested_parquet_file_kills_no_node`

**How it showed.** A struct nested 2,000 deep overflowed the stack of each node that the client tried.

**Cause.** The `parquet` crate builds the schema's tree recursively.

**Fix.** The footer's flat list of schema elements is walked first (`parquet/nesting.rs`), and over 66 levels are
refused.

**Cost.** One more pass over a footer's bytes when it is not cached, and no more requests.

**Attacked.** By running. Footers that claim two billion children or row groups, a `--schema` nested 50,000 deep, and text files of
200,000 columns were refused, and JSON with 300,000 nested keys was read.
