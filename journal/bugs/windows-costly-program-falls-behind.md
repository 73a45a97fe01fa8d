# A continuous program with one-second windows falls ever further behind on a node that new queries keep busy

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the first chaos run with the cache of columns on
- **Tests:** `tests/faults/test_faults.py::test_every_promise_holds_while_columns_come_from_the_cache`, `tests/faults/test_deadlines.py::test_a_continuous_program_that_is_behind_runs_three_mappers_at_once_on_one_thread`

**How it showed.** In two runs of two, on five nodes that shared four cores, the program's windows came in ever larger batches, and at last none came
for 120 s. The continuous SQL queries kept up in the run that was examined, and no answer was wrong.

**Cause.** The floor of 20% was blamed at first, wrongly: programs have threads of their own, which no opening uses. The stream makes 15 chunks a second, and each starts
a pipeline for each of its windows. On crowded cores those mostly wait for the kernel, and a node ran one at a time. In a run that was examined, the job mapped about 12 chunks a second.
That run already had a larger share of the run queue, but its first minutes were at the kernel's lowest priority.

**Fix.** A continuous job is behind if it has a backlog, or if its last cut was 3 s late. It then has [the overdue answers' share](../220-how-long-clients-have-waited.md) too. For a program, a
node also maps up to three chunks for each thread (`node/src/scheduler/catch_up.rs`). The chaos test lost its excuse, and so checks each record again. It passed in its one run, at a load of 50 to 70.

**Cost.** While a program is behind, its processes can take three quarters of a node's cores, not half, and three times the memory. A node of under 512 MiB has no further threads.
One cut's windows are still reduced one after another.
