# An HDFS file that is replaced by one of the same size and time is read as it was, even after `table add`

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 17
- **Tests:** `tests/external/test_hdfs_changes.py::test_an_hdfs_file_that_is_overwritten_with_the_same_size_and_time`

**How it showed.** The sum stayed 3 where the file now gave 15, also after adding the table again, since the cache had
the same key.

**Cause.** The fingerprint was the size and the modification time, both of which `put -f -p` can keep.

**Fix.** The fingerprint, and so the cache's keys, also have a digest of the file's first and last 32 KiB
(`tables/file_ends.rs`). `table add` always takes it, and each job checks it for a table of at most 32 files. [What this
still misses](tables-hdfs-middle-overwritten.md) is open.

**Cost.** On HDFS, `table add` reads both ends of every file, and so does each job on a small table. Not measured.
