# A column whose name differs in case between files is read as NULL

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 1
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_file_values.py::test_a_column_whose_name_differs_in_case_between_files_is_one_column`, `tests/sql/test_file_values.py::test_names_in_another_case_are_matched_when_blocks_are_pruned_and_files_are_added`

**How it showed.** With `kg` in one file and `KG` in another, `sum(kg)` left out the second file. So with CSV headers,
JSON keys and partition folders.

**Cause.** Names were unified by their exact text. The table got both columns, and SQL picked one.

**Fix.** Names match in any case, in inference, statistics, prefetching and decoding (`tables/column_names.rs`). Two
spellings stay two columns only if one file or record has both. Parquet files that disagree about that are refused.

**Cost.** A table that was added before must be added again to merge its columns.

**Attacked.** Run with JSON keys in three cases and with accents, a folder and a stored column in different cases, and
files that have two spellings or one. All were right or refused. The fields of a struct must be spelt alike in every
file, or the table is refused.
