# 84. A denser sample, and a cheaper build

## The default size

At 600 million rows the default was 1/32, or 0.5 GB, and the slowest queries of a rush outran it. The limit is an eighth of
the rows, and 2 GB or 6% of the bytes. The default is now the densest share that should keep within it.

It is never denser than 1/9: a draw of one row in eight exceeds an eighth half of the time, and leaves no room for the
[extreme rows](85-the-level-of-extreme-rows.md). The bytes are predicted from the table's, at 1.25 times theirs and 0.4 bytes
more for each value. That is 24 bytes for a reference row, where 20 to 23 were measured. A huge reference table gets 1/28.

This is a prediction, not a guarantee. Long strings that repeat only in neighbouring rows compress far better in a table
than in its sample. Dropping the top level of a sample that turns out too large would make it one, and was not built.

## The build's cost

The goal is 1.5 times one scan of every column. [Entry 74](74-building-the-sample.md) blamed a microsecond of copying and
encoding for each sampled row. A profile showed something larger: 30% of the time went to the kernel, clearing fresh pages.
The job held each sampled row as about 100 bytes of Arrow, and copied that at each merge.

| Attempt | Outcome |
| --- | --- |
| Mappers write the top levels themselves, from stretches of blocks | Not built. It has no shuffle, but makes three files for every two million rows, and a mapper cannot know yet which rows are extreme. |
| Encode the rows of a level and block once, and shuffle that as one opaque row | Taken. Merges copy compressed bytes, and strings keep their dictionaries. |
| Choose each column's encoding from a file's first rows; one page for each column chunk | Taken. The sample is 13 to 20% smaller. Identifiers had dictionaries of distinct values, and `promised_time`, which repeats, had none. |
| Add nothing to the cache of decoded columns | Taken. A second build had counted as a second miss, and grew the nodes from 1 GB to 3 GB. |
| Eight row groups for each low level, not sixteen | Taken, to spare queries their fixed costs for each chunk. Its effect was not measured. |

60 million rows, a sample of 1/9, two nodes of three threads. These are the nodes' processor seconds, as the mean of two
runs, from `table add` until `table wait` returned. The new build also finds the extreme rows.

| | `in_order` | `compacted` | `by_depot` | `bad_clocks` | `incidents` |
| --- | --- | --- | --- | --- | --- |
| A blocking scan of every column | 6.5 | 7.3 | 9.2 | 5.7 | 6.0 |
| The old build | 15.2 (2.3 x) | 13.4 (1.8 x) | 15.2 (1.7 x) | 12.3 (2.2 x) | 11.9 (2.0 x) |
| The new build, on fresh nodes | 9.5 (1.46 x) | 12.0 (1.65 x) | 13.8 (1.50 x) | 8.9 (1.56 x) | 9.1 (1.52 x) |
| Again, on the same nodes | 8.5 (1.31 x) | 11.7 (1.60 x) | 12.3 (1.34 x) | 8.9 (1.56 x) | 8.4 (1.41 x) |
| The sample in MB, old and new | 166, 133 | 173, 150 | 167, 144 | 178, 152 | 166, 134 |

**At 1/9 the build is at the edge of the goal on three layouts, and misses it on two.** Single runs outside this series were worse, up to 2.0 x
on `in_order`. The machine's load was from 100 to 160 on 32 cores, so wall times mean little: they were 1.6 to 3.1 times the
scan's. Nothing was measured at 600 million rows.

In a late profile, reading the table was about 38% of the time, writing Parquet 17%, encoding and decoding pieces 15%, and
the shuffle's own codec 5%. A fifth of the whole was still the clearing of fresh pages, since mappers retain their pieces and
reducers hold them until the end. `--sample 1/16` buys a cheaper build with a sparser sample.

## Tiny pieces

Encoding each level's rows of a block apart has a fixed cost, which a table of 200,000 files of 500 rows pays about a million
times. In a profile of its mappers, 45% of the time went to encoding pages of a few rows each. A piece of up to 48 rows now goes in
Arrow's row format, which has no header, and a reducer decodes neighbouring ones together. That build took 156 processor
seconds before, fully optimised, and 103 after, lightly optimised: one run each, on a busy machine. The limit of 48 was not tuned.

Each chunk still sends its tally to every reducer, which was cheap with four reducers and was not measured with more.
