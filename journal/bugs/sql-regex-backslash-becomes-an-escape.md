# A backslash in a regular expression matches other rows

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_pattern_matches_a_backslash`

**How it showed.** `regexp_matches(path, '\\')` matched `100%`, and not `in\box`.

**Cause.** DataFusion rewrites a literal pattern as a `LIKE` without escaping the backslash. (By reading.)

**Tried.** Nothing yet.
