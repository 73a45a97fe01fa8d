# An old copy of the shared store that is accepted can also lose the records of the last 10 s before it was made

- **Status:** open
- **Class:** 1
- **Reported as:** new
- **Found by:** the developer who fixed [the unreadable table](store-accepted-copy-leaves-stream-unreadable.md)
- **Tests:** `tests/faults/test_accepted_loss.py::test_an_old_stores_file_that_is_newer_than_its_checkpoint_is_read_again`

**How it showed.** A record reached a stream's table just before a backup of the store, and its file was later merged with others. Once
the backup had been restored without its etcd, and the loss accepted, the table lacked that record too, though its file was in the backup.
The row in `NAME_rejected` counts it among the lost, and the file is not deleted.

**Cause.** Only a manifest says which rows a file holds. The current one no longer names the file, and the backup's checkpoint, which is
written every 10 s, does not name it yet.

**Tried.** Going back to the checkpoint was built, and saves all earlier files. Two more fixes were weighed by reading, and not built.

- To list the files that no manifest names could count records twice: some are merges, and some were never committed.
- A checkpoint at a clean stop would cover only backups of a stopped cluster. One at every commit would nearly cover all, for about four
  more requests to the stores each time. Writing each file's row numbers in its footer would not tell whether it was committed.

**Cost.** None.
