# Half a line of another user's open text file counts as a record

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_half_a_number_in_an_open_file_is_not_a_value`

**How it showed.** The writer paused within `1250`, and `min(kg)` was 12.

**Cause.** Where no lease can tell, a file is taken for whole after a quiet second.

**Fix.** Where no lease can tell, a file that ends within a record is left for later, until it has been still for ten minutes.
[A longer pause, or one between lines](../695-asking-about-doubtful-files.md#files-that-may-be-open), leaves the bytes of a finished file. `--reset` and `sql --table` do not wait.

**Cost.** Such a file that merely lacks its last line break comes ten minutes late. If it overwrote another, the queries that need it fail meanwhile.
