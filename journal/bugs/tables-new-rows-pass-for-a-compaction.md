# A file with new rows can be left out as a compaction

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_a_file_with_new_rows_is_not_taken_for_a_compaction`

**How it showed.** A file that differed from two older ones in 49,000 rows of its second block was held back. So was `1, 1` after `1` and
`1`.

**Cause.** Only first blocks are compared, and varied rows are demanded only at a first add.

**Fix.** All the rows of both sides are compared, however many there are. A file of copies of a single row is never held back.

**Cost.** The inputs are read whole, and so are outputs of over 256 million rows. Queries of a small table wait for that. Not measured.
