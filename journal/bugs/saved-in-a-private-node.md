# `firstlight sql` can say "Created table" and save it nowhere

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_change_outcomes.py::test_a_table_that_the_command_says_it_created_exists`

**How it showed.** With `--table`, or with no cluster named, the command exited with 0.

**Cause.** The table was in a private node, which then ended. (By reading.)

**Tried.** Nothing yet.
