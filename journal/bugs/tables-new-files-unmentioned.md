# An exact answer leaves out files that arrived after `table add`, and does not say so

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 19
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/api/test_following.py::test_a_small_table_is_current_for_every_query`, `tests/api/test_following.py::test_every_client_names_a_text_file_that_is_still_open`, `tests/api/test_following.py::test_an_object_joins_the_only_one_of_its_folder_and_a_cached_copy_does_not_stand_in_for_a_lost_one`

**How it showed.** The sum lacked `tuesday.csv`, with no sign.

**Cause.** The check of a table's files ignored those that it did not know.

**Fix.** It counts them, and the answer has `warnings`, which the command, Python, the page, the PostgreSQL port and the
Arrow result all pass on.

**Cost.** Each check of a table on a disk also walks its folder. A folder of one object is listed, where it had a HEAD.

**Attacked.** The folder was named with a trailing slash, with `.` and `..`, and by a link, and had marker files and a
Parquet file with no rows. None gave a false warning. After a new partition, all seven queries warned, even those
answered from statistics or pruned to nothing.

**Later.** A warning was no fix: the answer was still called exact. [Tables now take in new files](../115-following-a-folder.md).
