# Resuming a stream that has halted

**The problem.** A halt was for good. After an outage that outlasted a topic's retention, the only way on was a new stream, without the table.

Skipping lost offsets is easy. The hard case is a partition whose table no longer matches its decisions: chunks that were decided and then lost, or rows that were salvaged from a stream's own log and belong to no chunk.

| Option | |
| --- | --- |
| Only for existing topics | A damaged batch in a stream's own log would still end it. |
| Take the salvaged rows out of the table, and sequence the log again | Uniform, but answers would lack those rows meanwhile, and the whole batches of a damaged chunk would be lost after all. |
| Map decisions' row numbers to the table's | Every reader pays for a rare case, and a query could count a record in its lost chunk and again where it is read anew. |
| **One decision that covers the salvaged rows, and is a *break* if the table lacks any earlier chunk** | Without a break, queries cross it and agree with the table. With one, they end there, and new ones start after it. |

The sequencer carries it out, and not the node that takes the request. It first claims the manifest with the new revision, which freezes the table, and then stores the decision and that revision in one write.

Found while designing:

- Salvaged batches had never been acknowledged, so their senders would send them again. Their keys go into the decision.
- If a stream's own log was cut short, going on at its end would reuse offsets, and a frozen writer could then trim new records. The log is padded with empty messages instead.
- A partition that is down when a recreated topic is accepted has not halted, and would read the new topic at its old offset. The entry says from which revision offsets are the new topic's.

Its test found an older bug. If a stream's own log lost exactly the messages of its last chunks, the reader saw a log that was merely at its end, and the table's writer waited for ever, with the whole chunks before
them uncommitted. A replay that gets nothing now asks for the log's end.

Continuous queries still end at a halt. Letting them wait would publish windows that lack records, without their owners having been asked.
