# What a restore of both stores forgets

## The problem

Both stores go back together, so nothing in them says what happened after the backup. Testers found [numbers used twice](bugs/windows-numbers-reused-after-a-restore.md),
[streams that were stuck](bugs/streams-stuck-behind-a-restore.md), and [an acceptance that lasted for ever](bugs/streams-one-acceptance-covers-all.md). Only the logs and the clock have moved on.

## Windows' numbers

| Option | Verdict |
| --- | --- |
| Skip to the reserved limit, as `stream recover` does | The first guess. The limit is restored too, and a query of seconds passes it in 17 minutes. A newer name has none. |
| Add a large constant | Two restores of one backup give the same numbers. |
| **A floor for the stream: the time in milliseconds** | Built. It holds while a query averages under 1,000 windows a second, and clocks are roughly right. |

A restored job cannot change its numbers, so it ends when it next has a window. Its stream's halt would end it anyway.

## Acceptances

An offset in the file's name would be simplest, but operators' scripts know the name. So the file is exchanged for notes with the offsets.

## Columns

A halt would lose the newer batches, since a salvage cannot read them either. Dropping their further columns would lose values. Each batch carries its schema, so the
sequencer adds the columns again. Other alterations leave no trace in the log, and stay undone.

## Forgotten streams

[An earlier entry](112-witnesses-of-a-restore.md) held that such a topic cannot be told from another cluster's. It can, if a stream's id begins with 24 bits of its cluster's.
A stranger's topic matches once in 16 million, and the refusal has a way out.

## Starts that cannot be refused

An existing topic that begins after its table looks the same after a restore as after a long outage. A silent log says nothing, and batch queries must not wait for Kafka.
Both halt. For a silent log, the node remembers that it started without a check, and raises the floor if the partition halts where it stood then. Doing that for an existing
topic too [broke the numbering after a plain outage](bugs/windows-numbers-reused-over-an-expired-topic.md).
