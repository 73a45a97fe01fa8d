# Grouping sets of over 64 keys merge groups

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_seventy_keys_give_their_groups_or_are_refused`

**How it showed.** Seventy sets gave 205 rows for 210.

**Cause.** A set's id is shifted out of a `u64`. (By reading.)

**Tried.** Nothing yet.
