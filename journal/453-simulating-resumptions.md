# Halts and resumptions in the simulator

**The problem.** A resumption is the one step at which a stream may go back in its log, and only [tests on real processes](313-retention-by-witnessed-time.md#in-the-simulator) covered it, each with one order of events.

**What was done.** Its rules for an existing topic were pure, and so moved from `storage` to `model`: when a head must resume, at which offset, the decision
that carries the loss, and the table's gap. The simulated partition's topic now loses records at random, before or after they are decided, among the other faults.
Neither the table nor a job may get a record twice, and the table may pass over none that the log still holds. All 300 seeds keep both promises.
Two planted flaws each break one: resuming from the head in place of the table, and a job that reads across a break.

A separate model would have been shorter. But gaps come from both retention and losses, and their meeting is what no test had tried.

**What covers what**, by reading both.

| Behaviour | The simulator | The audit |
| --- | --- | --- |
| Retention | `revisions`, with jumps of the clock and outages | P106 |
| New columns, and another lateness | `revisions` | P105, P118 |
| New partitions | A job that meets them; not the sequencer that finds them | P105, with `--setup topic` |
| Resuming an existing topic | `revisions` | |
| Resuming a stream's own log, and `--from` | | |
| Sinks | `sinks` | P103, P104, P114 |
| Rolling upgrades | `upgrades`; not a job that starts again | `--upgrade-from` |

The simulator could not have found [the pin that never moved](bugs/streams-retention-waits-for-a-lasting-coordinator.md), since that was a timer in a driver, and its drivers are models. The audit did.
