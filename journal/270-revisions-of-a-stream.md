# A stream changes by revisions, and each decision names its own

**The problem.** A stream's definition was written once. To add a column one had to drop the stream and its table, and a topic that gained a
partition stopped its stream for good. Three things had rested on the definition never changing: a replay of a chunk yields what the sequencer saw, a
stored query is compiled again from its text, and a cut has one entry for each partition.

## Columns

| Option | Why not, or why |
| --- | --- |
| Change the schema in place | In an existing topic, `{"bay": "x"}` is accepted before `bay INTEGER` exists and rejected after. A replay would give other counts, and halt the stream. |
| Store, for each partition, the offset at which the change applies | The alteration would have to fence every sequencer to learn those offsets, and could not commit while one was down. |
| A new stream that continues the old one's table | Queries, keys and window numbers would all have to move. |
| **A revision in the entry, copied into each decision** | One conditional write commits the change. The stored point is whichever decision first has the new number. It costs three bytes a decision, with the two other new fields. |

A `Stream` stays immutable, and a revision is a new one that shares the partitions' state. A continuous plan stores its revision, so `SELECT *`, a program's JSON
and an unqualified column of a joined table all keep their meaning. Rows in memory and in files are matched by name, since `_timing` follows the declared
columns and so moves.

Three ways to lose values were found while designing, each by asking what a holder of an old revision does:

- A table writer would drop the new column from the files that it merges. The manifest now has a revision, and an older writer cannot claim it.
- A sample that was drawn from a snapshot with the old columns, over files with the new one, would answer NULL for those rows. A snapshot now takes the latest revision that any manifest names.
- A sequencer took a batch with one more column for damage, and halted. That is now a transient failure.

Old records are not filled in from `_unknown_keys`. That would rewrite the table, and would have to reject records that windows had counted.

## Lateness

The first guess was that the head must store the lateness behind its watermark, since a successor derives the front from the two. It need not: with a longer lateness the
front is too far ahead by just what is subtracted again, and with a shorter one it is too far back, which only delays. What did need storing was the time of a lowering.
Otherwise a backlog that had been acknowledged under the old promise would be judged by the new one.

## Partitions

A new partition needs a first watermark that is no lower than any at which a query has closed windows without it, and no higher than its creation less the lateness.

| Option | |
| --- | --- |
| The least of all watermarks, after fencing every sequencer | Right, but one dead partition would hold up the rest, and two growths at once need an order. |
| Queries read the entry before each frontier | One more read of etcd for each cut of each query. |
| **The watermark of the sequencer that noticed**, which first stores the new count in its own head | Any query that passes that watermark has read that head. No other partition is involved. |

The coordinator widens the cut with zeros when it takes such a frontier. Labels are sparse, so workers needed no change. The simulator runs 1,000 seeds in which a stream gains one to three partitions.

## Where a stream starts

Offsets for `--from` are found once, at creation, and stored with the end that each partition then had. Offsets below that end may expire unread without a halt: they are a decision
with a loss, and a row of `NAME_rejected`. Before, a stream that began at a segment about to expire stopped for good at 426,072 of 4,090,000 records.

A chunk of that history that was decided, and expired before the table had it, still halts its partition: windows may already have counted it. `stream resume` goes on from there.

## Under faults

The streams' audit now has an operator who alters the main stream every 5 to 25 s and adds partitions to its topic, and a stream with a retention of 20 s. It was written with sight of the code.
On an existing topic (seed 271, 170 s, seven faults) it made nine alterations and grew from four partitions to seven. No promise was broken, over 146,649 records and 2,140 windows. Nor was one on the embedded
log (seed 272, nine faults, 16 alterations, 147,990 records, 2,424 windows). Those runs are too short for every
kind of fault, and no recorder resumes a stream: only tests do. The simulator takes decisions as given, so it covers new partitions, but not columns or retention.
