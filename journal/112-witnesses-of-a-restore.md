# The log and each node's memory witness a restore

## The problem

etcd and the shared store are checked against each other, so [two that go back together agree](bugs/streams-restore-of-both-stores.md). And old values
that are put back under new revisions passed until the next heartbeat. On 0d75ffb4, with heartbeats blocked, a node that had just counted 2 rows
gave 1 as its exact answer: for a stream, for a table that was added again, and for one that was dropped and added.

## A running node

| Option | Cost to a query | Verdict |
| --- | --- | --- |
| Compare the stores before each answer | A listing of the store | Warm queries must outlast the store's outages, and it misses a restore of both. |
| Read the count of heartbeats with each table | One more read of etcd | It misses a change within a second of the backup. |
| Date each entry | Nothing | A wrong clock would stop healthy nodes. |
| One counter for the whole catalog | One more write for each `table add` | An add that stalls past another add and a drop stores a lower number, which is a false alarm. |
| **Number each key's values, and remember the highest** | Nothing | Built. |

A manifest already had a serial. A catalog's entry gains a *generation*: a random lineage, drawn when the name is created, and a serial within it.
A lineage that a node has seen replaced never returns.

Replies arrive in any order, so a value is compared only with what was seen *before its read began*. A purge deletes a dropped stream's manifests, which
looks like a serial of 0, so a node first checks that the stream still has its name.

## A node that starts

A log is trimmed only up to a stored manifest. So a node reads each log's first offset, and then the manifests, and refuses to start if a log
begins later. The bug's entry had argued that the log cannot be a witness, since it may be restored too. That was the wrong guess: if all three went
back, nothing contradicts the backup, and it is what the operator asked for.

A refusal must have a way out, or one stream would keep the whole cluster down. The operator creates `streams/ID/accept-loss`. The partition then halts,
as on any gap in its log, and what the log still holds is salvaged into the table.

## Limits

- A node waits 5 s for a log, and then starts without it: batch queries must not depend on Kafka. The sequencer halts the partition once the log answers.
- The count is of log messages, since the records in them are gone. In Kafka some are the sequencer's empty probes.
- A stream that was created after the backup is unknown to the restored stores. Its topic cannot be told from another cluster's, or from one that
  awaits `stream recover`, so it stops no start. Its queries and batches are refused.
- A node knows only what it has seen itself. One that never read the newer version serves the older, until a heartbeat or a manifest stops it.
