# An exact answer leaves out files that arrived after `table add`, and does not say so

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 19
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/api/test_stale_tables.py::test_a_file_added_after_the_table_is_counted_or_mentioned`, `tests/api/test_stale_tables.py::test_every_client_names_the_files_that_an_answer_leaves_out`, `tests/api/test_stale_tables.py::test_an_answer_names_an_object_that_has_joined_the_only_one_of_its_folder`

**How it showed.** The sum lacked `tuesday.csv`, with no sign.

**Cause.** The check of a table's files ignored those that it did not know.

**Fix.** It counts them, and the answer has `warnings`, which the command, Python, the page, the PostgreSQL port and the
Arrow result all pass on.

**Cost.** Each check of a table on a disk also walks its folder. A folder of one object is listed, where it had a HEAD.

**Attacked.** The folder was named with a trailing slash, with `.` and `..`, and by a link, and had marker files and a
Parquet file with no rows. None gave a false warning. After a new partition, all seven queries warned, even those
answered from statistics or pruned to nothing.
