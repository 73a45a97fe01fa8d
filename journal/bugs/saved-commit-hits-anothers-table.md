# `COMMIT` drops, renames or replaces a table that another session saved meanwhile

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_change_outcomes.py::test_a_commit_fails_if_another_session_has_taken_its_name`, `tests/api/test_change_outcomes.py::test_a_commit_drops_only_the_table_that_its_drop_found`, `tests/api/test_change_outcomes.py::test_only_a_table_that_was_kept_is_reported_as_created`, `tests/api/test_change_conflicts.py::test_a_transaction_whose_table_was_replaced_fails_to_serialize`, `tests/api/test_change_conflicts.py::test_a_slow_replacement_spares_a_newer_table`, `tests/api/test_change_conflicts.py::test_a_create_that_gives_way_says_so_to_every_client`

**How it showed.** A transaction made and dropped `scratch`. Its commit dropped another session's `scratch`. Two `CREATE TABLE IF NOT
EXISTS` both said "Created".

**Cause.** Edits held only names, and were replayed on the directory as it was at the commit.

**Fix.** Each edit carries the id, or the absence, that its statement found, and fails if that differs. An `IF NOT EXISTS` that loses a race says that it changed nothing. See [the decision](../621-one-outcome-for-a-change.md).

**Cost.** Of two replacements of one name at once, the later to end now fails.
