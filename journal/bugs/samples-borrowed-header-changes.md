# A sample keeps a CSV file's rows in their old columns after the header that it borrows has changed

- **Status:** fixed
- **Class:** 2
- **Reported as:** samples, by reading
- **Found by:** the author of the `samples` report on `96875c7`
- **Tests:** `tests/sql/test_csv.py::test_a_sample_is_not_kept_for_a_file_whose_borrowed_header_has_changed`

**How it showed.** A file with no header came after one with `a,b`. A new file with `b,a` arrived between them, and the table
was added again. The exact sums mixed the sample's rows, read the old way, with the rest, read the new way.

**Cause.** A segment covered a file for as long as the file and the table's columns stayed the same. But a file's header,
delimiter and order of columns are decided with the other files.

**Fix.** A segment stores a digest of each source file's dialect, and covers the file only while that is the same. Otherwise the file
counts as replaced, and is sampled again.

**Attacked.** Samples of CSV and Parquet that 96875c7 built, on a disk and on HDFS, are still listed after the upgrade, and the
exact answers are right.

**Cost.** A segment's index has a digest for each source file, after its other fields. Those of 96875c7 have none, and are still read.
