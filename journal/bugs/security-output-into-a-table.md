# An analyst can add rows to a table, by writing an output into its folder

- **Status:** fixed
- **Class:** 4
- **Reported as:** security, by reading
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/programs/test_output_contents.py::test_an_output_goes_into_a_tables_folder_only_if_that_folder_is_itself_allowed`, `tests/external/test_hdfs_changes.py::test_an_output_that_was_a_table_is_written_again_once_it_is_deleted`

**How it showed.** With `--allow-output data` and a table at `data/scans`, a job wrote to `data/scans/day=2/more`. The next `table add`
would take those files in.

**Cause.** Only a folder with a `_SUCCESS` was guarded.

**Fix.** A submit is refused if its output lies in the folder of a table in the catalog, with links resolved. Jobs that
write each day's folder of a table are a fair use, so the operator can allow it, by naming that table's folder, or one inside it, in
`--allow-output`. A command with no cluster writes wherever its user may, as before. A link inside a table that leads to a place for
outputs is the operator's own doing, and is not looked for.

**Attacked.** A report that had been added as a table and then deleted could not be written again to its place in S3 or HDFS,
though it could on a disk. A target that is a table's whole folder, and so is vacant, is now allowed everywhere.

**Cost.** A submit with an output lists the catalog. A cluster that fills a table in this way needs one more `--allow-output`.
