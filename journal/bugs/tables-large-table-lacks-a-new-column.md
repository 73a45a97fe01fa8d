# A column that was just added to a table of over 1,000 files is refused

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `0bbefb63`
- **Found by:** a tester of the new features
- **Tests:** `tests/api/test_current_answers.py::test_a_column_that_has_just_been_committed_can_be_named`, `tests/api/test_current_answers.py::test_a_statement_that_was_never_prepared_gets_a_new_column`

**How it showed.** After a Delta commit that added a column, a query that named it got `No field named`, and so did the next. On the PostgreSQL port,
a `SELECT *` that was never prepared failed with `cached plan must not change result type`. Neither gives a wrong answer. `3d0ee349` refused the column too, and its `SELECT *` lacked the new row.

**Cause.** A large table is [checked beside the scan](../840-current-exact-answers.md), so a query that cannot be planned starts no check. And the port
compares a resubmitted job's columns with those of the first. (By reading.)

**Tried.** Nothing yet. The smallest fix: when planning fails for a name or a type, check the tables that were left for `BesideScan`, and plan again if one has changed.
The port should describe a simple query's columns only once its answer has come.
