# Silence is confirmed through the log, by a clock that no one node sets

**The problem.** Silence must close windows, yet no record that was acknowledged within the allowed lateness may be late. An
append can be under way, or its node frozen, at the very moment that a partition looks idle. And any clock can be wrong.

These were chosen by argument. The seeded test (`protocol/sequencer/tests/mod.rs`) then checked the argument.

## Idle advances

| Option | Verdict |
| --- | --- |
| Advance after a timeout with nothing read | A backlog, or a broker that is away, looks the same. |
| Ask every ingest node what it has in flight | 400 answers for each advance, and a frozen node holds every window. |
| Read the clock, ask the log where it ends, read up to there, then advance | Chosen. Whatever lands later is acknowledged later, so appends in flight need not be known. |

Asking Kafka's leader for the end is not enough: one that froze and was replaced names an end that is too early. It cannot get an
append acknowledged, so in our own topics the question *is* an append, of an empty message. That costs two synced messages a second
on each silent partition. In someone else's topic we can only ask, and `docs/streams.md` says so.

Advancing straight to the present would ruin a load of old records: keys pick partitions, so each is silent between its batches. So
a stream that has no record yet has no watermark, and while records come later than the lateness allows, a silent partition only
keeps up with the others, until all have been silent for `--idle`.

## Whose clock

| Option | Verdict |
| --- | --- |
| The node's own | An hour fast, and an idle advance makes an hour's records late. |
| The broker's | The same, one machine further on. The embedded log and others' topics have none. |
| The lesser of the two | Safe, but a slow clock holds windows, and marks good records `future`. |
| The median of five nodes', carried by the monotonic clock | Chosen. One mechanism for every log, and four small calls each 10 s. |

## Where decisions are kept

Five decisions a second for each partition cannot each be a key in etcd. The last 32 are in one key, the head, whose conditional
write is also the fence; full pages go to the shared store. Idempotency keys travel in the decisions, so there is no checkpoint of
them that could disagree with the offsets. A takeover reads the last hour's pages, about 600.

Keys age by the arrivals that have been *read*, not by the clock. Otherwise a repeat that waited in the log through an outage of
two hours would count twice.

## Does the test bite?

| The sequencer, broken so that it | Caught at seed |
| --- | --- |
| advances before it has read to the confirmed end | 0 |
| reads the clock after the log has answered | 0 |
| recalls only the keys in the head | 0 |
| ages keys by the clock | 12 |

## What I had wrong

I took a lease as proof that a node could sequence. One that reaches etcd but not the brokers would have held its partition for
ever. The next node now stands in when decisions stop (`node/sequencing/standby.rs`); the test gives one node a wrong password.
