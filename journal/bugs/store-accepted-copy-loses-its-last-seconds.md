# An old copy of the shared store that is accepted can also lose the records of the last 10 s before it was made

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the developer who fixed [the unreadable table](store-accepted-copy-leaves-stream-unreadable.md)
- **Tests:** `tests/faults/test_accepted_loss.py::test_an_old_stores_file_that_is_newer_than_its_checkpoint_is_read_again`, `tests/faults/test_accepted_loss.py::test_an_old_stores_unlisted_files_give_each_record_once_though_one_is_doubled_and_one_is_torn`

**How it showed.** A record reached a stream's table just before a backup of the store, and its file was later merged with others. Once
the backup had been restored without its etcd, and the loss accepted, the table lacked that record too, though its file was in the backup.
The row in `NAME_rejected` counts it among the lost, and the file is not deleted.

**Cause.** Only a manifest says which rows a file holds. The current one no longer names the file, and the backup's checkpoint, which is
written every 10 s, does not name it yet.

**Fix.** The footer of each new file of records gives the number of its first row. When a loss is accepted, the files that are newer than the
checkpoint are put in their places by those numbers, and no number is listed twice. It does not matter whether such a file was committed, since
decisions fix which record has each number.

They do not fix the numbers of rejected lines, nor of rows salvaged after a stream has stopped. Those files have no number, and nor have an
earlier build's, so they still come back only if the checkpoint lists them. The row in `NAME_rejected` counts them if not.
By reading, a copy that is made just after `stream recover` may give back a record with the `_timing` that the old cluster gave it.

**Cost.** A file's footer has one more entry. Accepting a loss reads the footers of the files that are newer than the checkpoint.

**Attacked.** A tester accepted four copies, two in each cluster, that were made while two nodes took records into three partitions, twice just after a node was killed.
Every record in a copy's files came back once and unchanged, and the notes counted exactly the rest. An empty or zeroed file is left out, but one with a sound footer and
[damaged rows is taken back](store-accepted-copy-takes-damaged-file.md), which the fix caused. A copy made after `stream recover` was not tried.
