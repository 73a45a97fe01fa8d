# Halts, new partitions and restarts under faults

**The problem.** [Entry 453](453-simulating-resumptions.md) left holes: no audit resumed a stream, and the simulator lacked a stream's own log, `--from`, the sequencer that finds new partitions, and a job that starts again.

## The simulator

Each is a small model of its own, since `revisions` has one partition and no keys. A model that copied the rules would check only the copy, so they moved to `model` and `protocol`, where nodes use them too.
The drivers around them are still models.

| Model | Real parts | Planted flaws, all found | Seeds that pass |
| --- | --- | --- | --- |
| `growth` | Sequencers, revisions, first heads | Deciding despite growth; a job that ignores the count; adding at the clock; adding at the latest offset | 30,000 once; 300 in the tests |
| `salvage` | The sequencer, `SalvageFilter`, `SalvageProgress` | Keys only in the log; resuming before the salvage; never breaking | The same |
| `restarts` | `RestartStep` | No tombstone; no repair of a hint; removing the hint first | 20,000 |

The first flaw of each of the last two rows stands for what the release did: [a batch could count twice](bugs/streams-salvaged-key-is-forgotten.md), and [a cancelled job could run](bugs/jobs-cancelled-job-starts-again.md).
Both were noticed while deciding which faults the models should allow.

My first check of replays failed at seed 70. It compared offsets, but a resumption may count a lost batch's later copy, which has the same rows. It now compares keys.
No model has a log that is cut short and grows again.

## The audit

A side stream's log is emptied about twice a second, so that a fault of its sequencer becomes a loss. If none comes, an open transaction holds the reader back during a trim.
The operator then resumes it, and the senders repeat their batches. Each of seven checks has a planted error.

| Set-up | Faults | Resumptions | After counted losses | Windows compared | Promises broken |
| --- | --- | --- | --- | --- | --- |
| `topic`, seed 553, 100 s | 9 | 4 | 0 | 105 | none |
| `kafka`, seed 551, 120 s | 6 | 6 | 1 | 114 | none |

Those runs are too short for every kind of fault. Seed 551 failed twice before that. First no node would start, since a log that is trimmed past its table looks like a restore.
That is documented, so the operator now creates `accept-loss`. Then still none would, because [that file could not be read from S3](bugs/streams-loss-cannot-be-accepted-on-s3.md).
