# A job is `finished` before its table is saved, and stays so if it never is

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage, and one of the clients
- **Tests:** `tests/faults/test_statement_states.py::test_a_statement_that_is_finished_has_made_its_change`, `tests/faults/test_statement_states.py::test_a_statement_that_is_refused_is_never_said_to_be_finished`, `tests/api/test_change_outcomes.py::test_a_job_has_one_ending`

**How it showed.** A client that polled until `finished` read the old table in 20 of 20 tries. A `CREATE TABLE` that lost its name was
`failed` in the list and `finished` by its id.

**Cause.** The state was read from the job's ending, which is stored before the change is tried. (By reading.)

**Tried.** Nothing yet.
