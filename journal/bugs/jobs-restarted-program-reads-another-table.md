# A program that starts again after an upgrade reads whichever table now has its table's name

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_restarted_statements.py::test_a_program_starts_again_only_on_the_table_that_it_meant`

**How it showed.** While a program ran, its table was dropped, and another, with another path and other columns, was added under that name. After an upgrade the job's id gave
`final` with that table's rows, and only the usual warning. [The guide](../../docs/upgrading.md#a-job-that-starts-again) promises `resubmit`, as a query gets.

**Cause.** `means_the_same` in `node/src/operations/restart.rs` compares tables only for `Work::Sql`.

**Fix.** A program's table is compared as a query's are.
