# An HDFS file that is replaced by one with the same size, time, start and end is read as it was

- **Status:** open
- **Class:** 2
- **Reported as:** tables 17
- **Tests:** `tests/external/test_hdfs_changes.py::test_an_hdfs_file_that_is_overwritten_with_the_same_size_and_time`

**How it showed.** The case `middle` changes two bytes in the middle of 200 kB of CSV, and sets the time back. The old
sum is the exact answer. In a table of over 32 files, a change to the ends is also unseen until the table is added
again.

**Cause.** Only the NameNode's file id tells such versions apart, and `hdfs-native` 0.14 drops it from `FileStatus`.

**Tried.** [A digest of the ends](tables-hdfs-overwrite-unseen.md) covers small files, gzip and Parquet's footer. The
parent folder's time would catch the rest, but it changes with every new or temporary file, so queries would fail during
any ingest. The plan is to patch `hdfs-native` to expose the id, put it in the fingerprint, and delete the digest.

**Cost.** None.
