# What a command's child writes after the command exits is lost

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 15
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/programs/test_program_values.py::test_what_a_commands_child_writes_after_the_command_exits_is_not_lost`, `tests/programs/test_program_values.py::test_a_child_that_keeps_the_output_open_fails_the_job_unless_it_is_redirected`

**How it showed.** `bash -c 'exec > >(sort); cat'` gave an exact answer with no rows.

**Cause.** A task ended at the exit status, not at the end of standard output.

**Fix.** After a clean exit, standard output is read until it closes, under `--timeout`.

**Cost.** A command that leaves a silent process holding its output now fails at the timeout, with advice to redirect
it.

**Attacked.** A combiner's late child was waited for too. [Standard error](programs-late-counter-lost.md) was not.
