# A command of a pipeline that is killed cuts an exact answer short, unless it is the last

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of clients and connectors, by reading
- **Tests:** `tests/programs/test_mapreduce.py::test_a_pipeline_whose_first_command_is_killed_is_run_again`, `tests/programs/test_mapreduce.py::test_a_member_of_a_pipeline_that_is_always_killed_fails_the_job`

**How it showed.** In a mapper `A | cat`, `A` was killed after one line of five. The job finished, and counted one.

**Cause.** Only the status of `/bin/sh` is known, and that is the last command's.

**Tried.** Three ways, each in the shell alone, and none in the engine.

- `set -o pipefail`: Debian 12's `/bin/sh` refuses it.
- `bash -o pipefail`: it gives only the last status that is not zero, so `A | grep x | cat` with `A` killed gives 1, just as a `grep` that matches nothing does.
  Failing on that would fail ordinary jobs.
- Looking for the `Killed` that `dash` writes to standard error: it writes the same for a deliberate `timeout -s KILL`, and the words depend on the shell.

**Fix.** The node traces a command's processes, and fails the attempt if one that a shell started dies by a signal other than SIGPIPE.
See [109](../109-watching-users-commands.md).

**Cost.** A deliberate `timeout -s KILL` fails too, and a command cannot trace its own processes.
