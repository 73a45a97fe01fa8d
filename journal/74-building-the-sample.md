# 74. Building a table's sample

## The problem

A sample must be sorted by level, and within a level in the table's order, so that a filter on time can skip most of its
blocks and a damaged block can be drawn again. Its rows come from every block of the table, in a seeded order, on any
node. The build must survive faults, and must never be attached to files other than those that it read.

## The job

| Way | Why it was or was not taken |
| --- | --- |
| Each map writes its own files | No shuffle, but a file for each map and level, and a map's blocks are spread over the whole table, so statistics would skip nothing. Not built. |
| A task on one node | It needs its own recovery, and takes as long as one machine needs to read the table. Not built. |
| A blocking job whose hash is the sort key | Taken. State is already kept sorted by hash, and partitions are ranges of hashes, so spills, checkpoints and recovery apply unchanged. |

Each level gets a range of hashes in proportion to its size, and each block an equal part of that, so partitions are even.
The rows of one hash are never split into pages, and a compressed text file is a single block. So a block's batches get rising
hashes, but only up to the end of their partition, since one writer must see all the rows of a level and block.

`finish` saves the list of files under a key that is fixed for the build. That needs no fence: data files have random names and
are deleted only with their whole folder, so the list of a deposed coordinator names a whole sample too. The price is that
the files of a reducer that was run twice stay until the sample goes.

## Who starts it

`table add` only writes the wish into the table's entry, with a random job id. A reconciliation loop on the first member
submits that id until a job state exists, and attaches the result on condition that the entry still holds the same record.
Deriving the id from the table's version was rejected: a collected job's id stays taken for a week, and a damaged sample needs a second
build of the same version.

A build gets a fifteenth of a user's share of a busy node, rather than only idle time. A cluster that is never idle is the one that most needs the sample.

## Extending

If a table is added again with only new files after the old ones, its old blocks keep their numbers, and the old sample's
files are still right for them. The build then reads just the new blocks, into the same folder. The design must be the same, and
its number of levels changes whenever the table doubles, which gives a full build at each doubling. Each extension adds
a small file to every level, so the 33rd is a full build too; that number is a guess. New files that sort among the old ones
renumber blocks, which the sample's row groups refer to, and cause a full build.

## The cost

60 million reference rows (880 MiB), two nodes of four threads, nothing decoded in cache. The machine's load was from 50 to 200 on 32 cores, so wall
times varied up to sixfold, and these are the nodes' processor seconds: the median and range of six runs (dictionaries) or three (deltas).

| | Timestamps in dictionaries | Timestamps as deltas |
| --- | --- | --- |
| A blocking `max` of every column | 5.7 (5.5 to 6.0) | 5.8 (5.7 to 5.9) |
| Building 1/32 | 6.2 (5.6 to 6.8); 51.0 MiB | 5.8 (5.5 to 6.2); 47.2 MiB |
| Building 1/8 | 12.5 (11.4 to 16.1); 196 MiB | 11.6 (11.5 to 14.8); 178 MiB |

At 1/32, the default from about 540 million rows, a build costs about one scan. At 1/8 it costs two, which misses the goal
of 1.5: each sampled row costs about a microsecond to copy, shuffle and encode. A profile at 1/32 has no one cause. After
decompressing the table (21%) come copying and clearing memory (11%), Parquet's dictionary encoders (about 7%), and the shuffle's codec (about 6%).
I expected deltas to save much of the encoders' time. They made the sample 7 to 9% smaller, and any gain in time is within the noise.

## What went wrong

Extending indexes the old files again, long after they were written, and at first it believed their footers. A damaged maximum made a
filter skip a block of the sample, so no read ever checked it, and an exact count came out as 24,381 instead of 25,011. Each footer is now
checked against its checksum when it is indexed, and an extension that fails the check becomes a full build.
