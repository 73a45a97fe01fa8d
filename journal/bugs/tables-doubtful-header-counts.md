# A CSV header such as `depot,2025,2026` counts as a record, with a warning

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_a_header_of_years_is_not_counted_as_a_record`

**How it showed.** Two records counted 3. Format 4 refused the file.

**Cause.** The refusal of a doubtful header was replaced by a guess. (By reading.)

**Tried.** Nothing yet.
