# Two builds in one cluster, and never in one job

**The problem.** Every upgrade stopped all nodes, so ingest stopped and every batch job failed. The reason was sound: a chunk that is mapped again must give
the same bytes, and messages between nodes name no fields.

| Option | Verdict |
| --- | --- |
| Version the messages, and let builds share jobs when they claim to be compatible | Nobody can tell whether a library's new version changes a hash or a rounding |
| A small frozen protocol between builds, for the time, drains and following | Every later change must keep it, and the router must never let anything else through |
| **No message between builds; they meet only in the stores** | Sharing a job is impossible by construction, and stored records already name their format |

Nearly all of it was there: the exchange knew only members of its own build, and checkpoints are keyed by the build. What had to change:

- **Work that goes through the stores** (sequencers, sinks, chores) is placed over all members. Otherwise each build would run every partition, and they would fence each other for ever.
- **Silence of another build means nothing.** A standby would have found such a coordinator silent, and taken its job early.
- **A batch job** is taken over only by its own build while that has a node, and the last node waits for it as it drains.
- **A continuous job** is handed over when the other build has more staying nodes. Leaving it until its own build was gone would gather every such job on one last
  machine. Moving at the first new node would do the same at the other end. The successor treats the old tasks as lost, and maps from the base.
- **Workers that it leaves behind** hear nothing, and would hold a drain up for its whole 75 s. They notice from the job's hint. They are not ended, since the job may come back.
- **Following and draining** across builds poll the metadata store. So such a client gets windows and final answers, and no estimates.

A lone node of a new build has no peer to check its clock with, and asks the shared store's, as any lone node does.

## A batch job that outlives its build

I considered keeping its cut and mapping every chunk again, as a continuous job does. Every client would work unchanged. But the plan's blocks, stages and weights
are the old planner's, and nothing checks that the new build reads them alike. So the job fails with `resubmit`, which all four clients already obeyed for a table that
has changed. The gap: a job whose client has gone is not started again.

## Testing

Nodes know builds apart only by their fingerprint. So the tests copy the binary and change that, which takes the same paths and compiles nothing. What a copy cannot
show is that no message crosses between builds whose messages really differ. `OTHER_FIRSTLIGHT` runs the same tests, and the audit's `change_builds`, against any second binary.

That was done between two builds that were compiled from different commits, twelve source files apart, though with the same messages. The four tests passed. So did a trial on Ray with two machines.
The audit of streams on Kafka ran for 170 s with ten faults, of which two were a change of all four nodes' build, there and back. It broke no promise, in 126,396 records and 2,230 windows. Its
topic had each of 208 windows once, and its webhook each at least once. The author of the change wrote those checks.

A commit that changes a stored record without raising the format cannot be rolled to, and nothing detects that. Releases always raise it.
