# `firstlight sql` can say "Created table" and save it nowhere

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_change_outcomes.py::test_a_table_that_the_command_says_it_created_exists`

**How it showed.** With `--table`, or with no cluster named, the command exited with 0.

**Cause.** The table was in a private node, which then ended.

**Fix.** `firstlight sql` refuses `CREATE`, `DROP` and `ALTER` in a private node. A private shell, where they are useful, says how long they last.

**Cost.** None.
