# Under 80 analysts on four cores, with no fault, a slower machine misses both the 20 s for a first estimate and the 10 s for a refresh

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the test suite
- **Tests:** `tests/faults/test_deadlines.py::test_every_job_is_refreshed_within_10_s_under_the_full_load`

**How it showed.** In `make test`, 11 of 84 jobs waited over 10 s for a refresh. Four more runs of that build all failed, and so did two of 9613366,
which had passed on another machine by about a second. Side by side, the worst refreshes took 17.3 and 16.7 s, and in another pair 31 and 32 first
estimates took over 20 s. In two runs of the newer build alone, some jobs had no estimate after 55 s. The older was not run like that.

On an idle machine whose cores were not shared, four runs each of c8e7282 and 9bfe988 all passed. The slowest first estimates took 5.6 to 6.3 s and
5.4 to 6.3 s. The slowest refreshes took 5.9 to 7.0 s and 6.6 to 8.6 s, so the fixes between those builds may have cost a refresh about 1.5 s.

**The first guess.** The load takes all four cores, and [the scheduler's last fix](jobs-refresh-is-late-when-time-is-stolen.md) left little margin.
That the machine's speed decides is inferred.

**Tried.** That fix, and then [a new policy](../130-scheduling.md). With it the test ran three times, on lightly optimised builds, on cores that
other work shared (a load average of about 50 to 75). It passed once. In the other runs 5 and 3 jobs of 84 were late, and the first of them waited 10.2 and
12.4 s for a refresh. It has not run on cores of its own. Its limits and load are unchanged, and it is still an expected failure, which is not strict.

Then [refreshes were scheduled by how long clients have waited](../220-how-long-clients-have-waited.md). On cores of their own, ten runs with five settings had no refresh over 9.2 s.
But in one of them a job had no estimate after 55 s. That run kept no errors.

The same load then ran 12 times for 25 s, on a lightly optimised build and shared cores, with each client's error kept. In nine runs no client met an error, and every job had an estimate within 19.2 s.
Five of those had a refresh of 10.8 to 14.0 s. In the other three the machine's load passed 150, and etcd took over 2 s to answer. A submit then got 503,
which the test's client does not repeat, so it waited to the end with no job. That is the likely cause, though it is not proven for the first run. Reading the run queue showed no lost wake-up.
The test's message now has the clients' errors.

A later run on shared cores met that 503 three times or more, each in reading the job's own plan. A submit reads that when its write has missed the deadline and yet succeeded, and the read was not retried. It is now.
In that run two heavy jobs also waited 12.3 and 13.4 s. [Their shuffle now gives way to their answers](../320-cuts-that-can-be-answered-in-time.md), but no margin has been shown since.

**The margin, on a quiet machine.** With 28 cores nearly idle, one run's slowest first estimate took 8.8 s and its longest refresh 8.2 s. Six runs side by side, each on four cores, had 7.8 to 10.3 s and
9.0, 9.0, 9.3, 9.5, 10.3 and 13.0 s. Two on three cores and one on two all failed, and in two of those most clients met errors, which were not kept. So the mark stays.
The same build ended 13 jobs in the first run and 4 to 7 in the six, so two noisy pairs cannot show that one build ends half as many as another.

**Cause and fix.** [There were four causes](../510-what-80-analysts-waited-for.md): queued jobs were urged too late, every job polled a starved etcd, a rush could be refused, and small nodes spent a fifth of their time on page faults.
The test has lost its mark, and is otherwise unchanged.
