# 194. What the interfaces cost

**The goals.** A million rows reach a data frame in 1.5 times DuckDB's time, and no interface adds over 20 ms to a usable estimate.
**The first is missed, at about twice DuckDB's time.** The second holds, but the command is on the line.

`make bench NAME=interfaces ARGS="--nodes 1 --runs 2"`, on 4 million scans, with 32 cores that were shared, at a load of 35 to 63. The old build and the new took turns three times.
Each figure is one turn's median, in ms. One column of every answer was checked against DuckDB. The old build also lacks other work on the engine.

| A million rows of six columns | Before | After |
| --- | --- | --- |
| DuckDB, to pandas | 404, 383, 381 | 437, 380, 348 |
| Python, to pandas | 790, 743, 615 | 749, 707, 790 |
| HTTP, as JSON | 2,454, 2,284, 2,183 | 1,938, 1,910, 2,067 |
| The command, as CSV | 4,862, 5,175, 4,830 | 3,263, 3,157, 3,383 |
| psycopg, to pandas | 4,362, 3,929, 3,814 | 2,689, 2,917, 2,832 |
| connectorx | 1,776, 1,649, 1,624, by a cursor | 1,536, 1,363, 1,486, by `COPY` |
| ADBC | could not connect | 1,040, 1,085, 1,186 |

| After | A small result | An estimate within 10% | That, less HTTP's |
| --- | --- | --- | --- |
| HTTP | 21, 23, 22 | 51, 40, 37 | |
| Python | 26, 27, 23 | 53, 43, 38 | 2, 3, 1 |
| psycopg | 28, 25, 23 | 53, 40, 38 | 2, 0, 1 |
| The command | 42, 39, 38 | 72, 57, 58 | 21, 17, 21 |

Before, HTTP's small result took 18, 18 and 20, and the command added 16, 16 and 18. Both are slightly worse now; the cause was not sought.
The old build's `--version` alone takes 15 ms. Under `strace` the largest gap is the loading of some 400,000 relocations. Turning huge pages off saved 1 to 2 ms, and was not kept.

## The changes

They were measured together, but each of the first three serves other rows of the table.

| Change | Gain |
| --- | --- |
| The PostgreSQL port writes a batch from Arrow straight into its buffer. It had made a vector for each row, a string for each cell, and a `select!` for each row. | about 1.1 s, for psycopg |
| The command converts a large CSV on all cores. | Its time beyond HTTP's fell from about 2.6 s to 1.3. |
| JSON's timestamps and texts go without Arrow's formatter. | about 0.35 s |
| The sorter compares abbreviated keys, and not whole rows. | **None that these runs can show.** Comparing rows had been 19% of the node's CPU, but in a lightly optimised build, which overstated it. |
| Python reads Arrow from the socket, and no longer joins the pieces first. This came after the table. | The fetch alone went from 158 ms to 107: medians of 11 turns each. |

## Why a million rows still take 0.7 s

From `perf`, in steps of 40 ms, on a node of four threads:

| Phase | ms | Cores busy |
| --- | --- | --- |
| Scan, hash, shuffle, and each partition's sort | 320 | 3 to 4 |
| The coordinator's merge: decode, encode keys, interleave, compress, store | 320 | 1 |
| Fetch: read, decompress, encode, send | 150 | 1 |
| To pandas | 50 | |

Twelve reducers in place of four changed nothing (673 ms against 643 until the job's end), and nor did leaving out the estimates. DuckDB only scans and converts. Firstlight
also sorts, since an exact answer has the same row order whatever the cluster, and stores, since any node must be able to serve it.

**Left to do.** Partition a large result by range, as `--output` does, so that each partition stores its own part and nothing is merged. That would remove the second phase,
and by these figures meet the goal. Sending the stored frames still compressed would shorten the third. The command could fetch Arrow, as Python does.
