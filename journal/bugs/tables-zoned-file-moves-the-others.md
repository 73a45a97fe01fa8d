# One Parquet file with zoned times moves the hours and days of a table's other files

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of a first week's work
- **Tests:** `tests/api/test_first_week.py::test_a_zoned_file_does_not_move_other_files_times`

**How it showed.** In New York, an old 10:00 became 05:00.

**Cause.** Dates and local times were widened to the zoned type, and their numbers read as UTC. (By reading.)

**Tried.** Nothing yet.
