# An HDFS file that a writer still has open is read to its last full block, torn record and all

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of clients and connectors
- **Tests:** `tests/external/test_hdfs_changes.py::test_a_file_that_is_still_open_is_left_for_later_by_name`

**How it showed.** Every record was `1000000`, and the exact minimum was `100000`. If the writer had flushed, the store's client
panicked instead, and the error named no file.

**Cause.** An open file's listed size and stamp stand still until its writer starts another block, so it looked finished.

**Fix.** The NameNode's listing says whether a file is open. Any read of such a file fails, and names it.

**Cost.** A folder with an open file could not be added. Such a file is now [left for later](../115-following-a-folder.md).

**Attacked.** A tester reran the tests, and tried an open file by its own name, in a subfolder, as a program's input, and reopened for an append after it was added.
Each was refused. A hidden one was passed over, as was one with nothing flushed yet. Nothing was found.
