# Retention counts only time that was seen to pass

**The problem.** If most nodes' dates jumped ahead, as after a bad time server, a retention deleted records early and for good.

No stored date can tell a jump from an outage. A monotonic clock can, but only within one process.

| Option | Verdict |
| --- | --- |
| Ask the shared store's clock too | It often has the same time server, and on one machine it is the same clock. |
| Let the horizon advance at most twice as fast as real time | It only delays the loss. |
| Stamp parts with a count of running time | Sound, but it changes what a stored stamp means, and an older build would delete everything. |
| **Store the spans of the cluster's time that no writer saw pass, and skip them** | Sound, and one new key for each partition, which an older build ignores. |

A table's writer compares the two clocks every 10 s. A lead that grows by over 2 s is a jump, and so is the time between one writer's last reading and the next one's first.
At most 64 jumps are kept. The shortest is then added to the next later one, which can only keep records longer.

The price: an outage of a day keeps every record then stored for a day longer. A cluster that runs eight hours a day keeps its records three times as long. Late is allowed, and lost is not.
The time before a retention is set is still believed, since a new retention must act on old records.

## In the simulator

[Entry 270](270-revisions-of-a-stream.md) left columns, lateness and retention unsimulated, because their rules were inside `storage`. Those rules were already pure, so they moved to `model`:
the entry and its revisions, the pins, and the policies for merging and expiring. A model of one partition runs them with the real sequencer, under deposed and outdated processes, outages and jumps.
Four planted flaws each break the promise that they should.

Its drivers are models. Halts, `stream resume` and `--from` are covered only by tests on real Kafka, and no recorder of the audit resumes a stream.
