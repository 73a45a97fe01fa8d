# A job that someone else cancels passes for a success, with an estimate for its answer

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 6, clients 8
- **Found by:** the authors of the `tables` and `clients` reports on `96875c7`
- **Tests:** `tests/api/test_early_endings.py::test_the_command_fails_if_someone_else_cancels_its_job`, `tests/api/test_early_endings.py::test_an_error_bound_is_not_taken_as_met_when_someone_else_cancels`, `tests/api/test_early_endings.py::test_a_script_of_the_shell_fails_if_someone_else_cancels_a_statement`, `tests/api/test_early_endings.py::test_postgres_does_not_take_a_cancel_for_its_error_bound`, `tests/api/test_early_endings.py::test_a_stopped_event_says_why_and_no_other_event_does`

**How it showed.** `mapreduce --format csv > report.csv` exited with 0. With `until_error`, so did Python and the
PostgreSQL port.

**Cause.** `stopped` did not say why.

**Fix.** It has a `reason`, which is `until_error` only if that very estimate met the bound. A client that submitted the
job fails on any other, unless it cancelled the job itself. `watch` still exits with 0.

**Attacked.** By reading only: the command, the shell, Python and the PostgreSQL port take a missing `reason` for a
cancel, and a cancel that meets an estimate within the bound gives that estimate, which is what was asked for. No break
was found.

**Cost.** A new field of the event.
