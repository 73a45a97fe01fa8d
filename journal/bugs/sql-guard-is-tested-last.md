# A condition that can fail is tested before the one that guards it

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_guard_is_tested_first`

**How it showed.** `regexp_full_match(code, '[0-9]+') AND code::INT > 9` failed on `n/a`.

**Cause.** DataFusion puts cheap conditions first, and counts casts and divisions as cheap. (By reading.)

**Tried.** Nothing yet.
