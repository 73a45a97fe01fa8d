# A job can crawl for minutes on a node that other jobs keep busy, with late refreshes, while the other nodes are idle

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `crates/sim/tests/stories/overload.rs::a_jobs_last_maps_do_not_wait_a_minute_for_a_busy_node_while_the_others_are_idle`

**How it showed.** In three runs of the stream's fault test that were short of processor time, a job with large state passed
that test's 120 s. Four nodes had mapped their parts within a minute. The fifth then mapped about one chunk for each refresh,
and refreshes came 2 to 17 s apart, and once 100 s. In a fourth run, with samples and no stream, a blocking job took over
four minutes; that one was not traced. No answer was wrong.

**Cause.** A node that is busy with other jobs is by design not taken for a slow one, so no speculative run starts. Why that
node gave the job so little is inferred from reading. Continuous queries take three quarters of its time by deadline. They
then have the least work left, which wins three quarters of the rest, and the remainder is shared by turns, however long each
turn is.

**Tried.** One node with a continuous program that sleeps did not show it, so a change that puts such jobs last by work left
could not be shown to help, and was left out. The other plan is a speculative run once the other nodes have been idle for as
long as the job had run. That must be reconciled with "load alone moves nothing".

The test shows only the lack of a speculative run, and not the node's shares or the late refreshes.

**Cost.** None. The bug can still fail the fault test on a machine that is short of processor time.
