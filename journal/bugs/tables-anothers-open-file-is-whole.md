# Half a line of another user's open text file counts as a record

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_half_a_number_in_an_open_file_is_not_a_value`

**How it showed.** The writer paused within `1250`, and `min(kg)` was 12.

**Cause.** Where no lease can tell, a file is taken for whole after a quiet second. (By reading.)

**Tried.** Nothing yet.
