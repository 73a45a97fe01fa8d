# A backslash in a regular expression matches other rows

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_pattern_matches_a_backslash`, `tests/sql/test_whole_text.py::test_a_pattern_matches_a_backslash`

**How it showed.** `regexp_matches(path, '\\')` matched `100%`, and not `in\box`.

**Cause.** DataFusion rewrites a literal pattern as a `LIKE` without escaping the backslash.

**Fix.** A pattern that matches a backslash gets an empty group in front, which no `LIKE` stands for (`language/backslashes.rs`). That
covers patterns that are folded to a constant. In `SIMILAR TO`, as in `LIKE`, a backslash is an ordinary character, so that is unchanged.

**Cost.** A pattern that comes from a column is copied once more. A stored continuous query keeps the old meaning, and says so.
