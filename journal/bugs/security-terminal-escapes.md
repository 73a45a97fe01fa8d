# An error passes a record's escape sequences on to the terminal

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 20
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/api/test_terminal.py::test_an_error_does_not_pass_a_records_escapes_to_the_terminal`

**How it showed.** An ingested `ESC ]52` reached the terminal in a cast error, from `sql` and from `progress`.

**Cause.** Only tables' cells were escaped.

**Fix.** Errors, notes, status lines, an answer's notes and, on a terminal, `log` escape control characters too.
So do Python's errors and its printed answers.

**Cost.** None.

**Attacked.** By running, with escapes in values, names, paths and queries. `sql`, `watch`, `jobs`, `progress` and the lists passed none on.
[`explain` did](security-explain-passes-escapes.md).
