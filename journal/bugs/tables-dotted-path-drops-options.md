# Adding a table again by a path with `..` drops its options and its stream

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of a first week's work
- **Tests:** `tests/api/test_first_week.py::test_the_same_folder_by_another_spelling_keeps_its_options`

**How it showed.** A count fell from 12,208 to 3,614.

**Cause.** Paths were compared as text. (By reading.)

**Tried.** Nothing yet.
