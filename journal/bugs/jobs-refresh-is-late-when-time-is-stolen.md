# Under the load of 80 analysts, a refresh can be late on a virtual machine that is denied part of its time

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the test suite, on a busy machine
- **Tests:** `tests/faults/test_deadlines.py::test_every_job_is_refreshed_within_10_s_under_the_full_load`, `crates/node/src/scheduler/pool.rs::a_task_that_is_preempted_on_top_of_another_inherits_its_priority`, `crates/node/src/scheduler/pool.rs::a_task_that_keeps_yielding_is_still_preempted`, `crates/protocol/src/scheduling/tests.rs::a_costly_refresh_gives_way_to_cheap_ones_and_then_loses_its_claim_until_the_next_cut`

**How it showed.** That test failed three times, with the builds of two commits, while the kernel reported 10 to 22% of its time
as stolen. In the two runs that were examined, one or two jobs of 84 were late; the wait that was printed is 11.5 s. No answer was wrong.
It failed a fourth time, with a wait of 12.0 s, with most cores idle; the stolen time was not recorded. With none stolen, both
builds then passed twice.

**Cause.** Traced by logging every work item under the same load on three cores, where a heavy job's second answer took 12 to
17 s. A merge in the background yields by running urgent work on its own thread, and that went wrong in three ways.

- If that work was itself preempted, the merge lay below it on the stack until it ended, and it could wait behind the whole rush
  of new queries. Evaluations that ran for 50 ms took 13 and 14 s. A slow machine makes more work outlast its quantum of 250 ms.
- Each yield began a new quantum, so the merge was never preempted for the sake of other jobs' answers.
- A merge that had been preempted [kept its permit](jobs-last-maps-wait-for-a-busy-node.md) for the whole rush.

Also, an answer counted as costly after 1 s by the wall clock, which 0.3 s of work passes on such a machine. It then waited behind
every cheaper answer, in one trace for 12 s.

**Fix.** A task that is preempted on top of another job's work asks for permits in that job's name too (priority inheritance). A
yield keeps the caller's quantum. The limit of a cheap answer is multiplied by the node's slowdown, up to four times.

**Cost.** Refreshes now get time that new queries took by mistake. On three contended cores the slowest first estimate took 18 to
21 s in four runs, against 14 to 19 s in three before; that is within the noise of those runs, but may be real. No refresh took
over 10 s in those four, and the longest took 9.9 s. Interrupted work still waits for as long as the task above it runs.

On two cores the load is too much for any order of work. There etcd also fell over 2 s behind, and a client's stream, which relays
no answer while it reads the job state, was given up when that read failed. That is not changed.

**Attacked.** Read for deadlocks and lost permits. That found [a merge that kept its permit](jobs-last-maps-wait-for-a-busy-node.md),
which is mended, and [unused requests that waste turns](unconfirmed.md), which are not. The test's load was run four times on four
cores, before that mend, with 2 to 9% of the time stolen. The longest refresh took 8.6, 9.0, 7.5 and 7.3 s, and the slowest first
estimate 10 to 16 s. One run without the fix, with 7% stolen, took 7.5 and 12 s. So these runs show no gain, the margin is thin,
and the 10 to 22% at which the bug showed was not reached.
