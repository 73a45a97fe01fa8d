# An HDFS file that is replaced by one with the same size, time, start and end is read as it was

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 17
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/external/test_hdfs_changes.py::test_an_hdfs_file_that_is_overwritten_with_the_same_size_and_time`, `tests/external/test_hdfs_changes.py::test_a_change_that_keeps_the_size_and_time_is_taken_in`

**How it showed.** Two bytes were changed in the middle of 200 kB of CSV, and the time was set back. The old sum was the exact
answer. In a table of over 32 files, a change to the ends was also unseen until the table was added again.

**Cause.** Only the NameNode's own ids tell such versions apart, and `hdfs-native` drops them, in 0.16 as in 0.14.

**Fix.** A node asks the NameNode itself (`objects/name_node.rs`), through `hadoop-native`, which is that library's RPC and
authentication layer. A file's fingerprint has the id and the generation stamp of its last block. The file's id would not do,
since a truncation and an append keep it. `table add`, each job's check and each read compare them, however many files the
table has. This replaces [the digest of a file's ends](tables-hdfs-overwrite-unseen.md).

**Attacked.** Tables that 96875c7 added, of CSV with an empty file and of Parquet, answer rightly after the upgrade, and again once
added anew. Names with `%`, `#`, spaces and accents have stamps. An append is a change, and another replication factor is none.

**Cost.** One more dependency, and a second connection to the NameNode. `table add` and each job list the table's folders a
second time, with their blocks; they no longer read the ends of files. Not measured. A name service whose first NameNode is
down is tested, but a failover between two live ones and Kerberos are not, as before. A table that 96875c7 indexed has no stamps until
it is added again.
