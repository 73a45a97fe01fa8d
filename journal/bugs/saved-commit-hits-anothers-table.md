# `COMMIT` drops, renames or replaces a table that another session saved meanwhile

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_change_outcomes.py::test_a_commit_fails_if_another_session_has_taken_its_name`, `tests/api/test_change_outcomes.py::test_a_commit_drops_only_the_table_that_its_drop_found`, `tests/api/test_change_outcomes.py::test_only_a_table_that_was_kept_is_reported_as_created`

**How it showed.** A transaction made and dropped `scratch`. Its commit dropped another session's `scratch`. Two `CREATE TABLE IF NOT
EXISTS` both said "Created".

**Cause.** Edits held only names, and were replayed on the directory as it was at the commit. (By reading.)

**Tried.** Nothing yet.
