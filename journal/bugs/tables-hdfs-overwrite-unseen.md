# An HDFS file that is replaced by one of the same size and time is read as it was, even after `table add`

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 17
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/external/test_hdfs_changes.py::test_an_hdfs_file_that_is_overwritten_with_the_same_size_and_time`

**How it showed.** The sum stayed 3 where the file now gave 15, also after adding the table again, since the cache had
the same key.

**Cause.** The fingerprint was the size and the modification time, both of which `put -f -p` can keep.

**Fix.** The fingerprint, and so the cache's keys, at first also had a digest of the file's first and last 32 KiB. That missed
a change in the middle, and [the identity of the file's last block](tables-hdfs-middle-overwritten.md) has replaced it.

**Attacked.** By running: a sampled Parquet file was overwritten with the same size and time, and a folder was swapped
by a rename. Exact queries, one that statistics could answer, and `until_error` all failed until the table was added
again, and then gave the new values.

**Cost.** See that entry.
