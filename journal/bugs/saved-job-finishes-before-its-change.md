# A job is `finished` before its table is saved, and stays so if it never is

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage, and one of the clients
- **Tests:** `tests/faults/test_statement_states.py::test_a_statement_that_is_finished_has_made_its_change`, `tests/faults/test_statement_states.py::test_a_statement_that_is_refused_is_never_said_to_be_finished`, `tests/api/test_change_outcomes.py::test_a_job_has_one_ending`, `tests/api/test_change_conflicts.py::test_a_slow_replacement_spares_a_newer_table`

**How it showed.** A client that polled until `finished` read the old table in 20 of 20 tries. A `CREATE TABLE` that lost its name was
`failed` in the list and `finished` by its id.

**Cause.** The state was read from the job's ending, which is stored before the change is tried.

**Fix.** A job's progress and its line in the list come from one function. It says `running` until the change is decided or the output is in place, and `failed` if that was refused.

**Cost.** One or two more reads of etcd for the progress of such a job.
