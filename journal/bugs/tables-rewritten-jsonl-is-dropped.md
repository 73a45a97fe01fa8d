# A JSONL file that is written again in place can be left out with no warning

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_a_file_that_is_written_again_in_place_is_not_dropped`

**How it showed.** In 20 of 58 tries a table of 2,000 rows gave 1,000.

**Cause.** The listing saw 0 bytes, and later no writer. An empty file was never opened, or compared with its entry.

**Fix.** A text file that has no writer is then compared with its entry. If it has changed, the folder is listed again.
