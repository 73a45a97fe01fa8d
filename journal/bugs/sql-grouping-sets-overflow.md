# Grouping sets of over 64 keys merge groups

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_seventy_keys_give_their_groups_or_are_refused`

**How it showed.** Seventy sets gave 205 rows for 210.

**Cause.** A set's id is shifted out of a `u64`.

**Fix.** Sets whose ids would need over 64 bits are refused by name.

**Cost.** Such a query must be written as a union.
