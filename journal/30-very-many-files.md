# A table of 200,000 files

**The aim.** Its first estimate should take no more than twice as long as that of a table of 200. **It is about met for
the main job, and each query on time misses it on one of two tables.**

`make bench-stores ARGS=files`: local files of one block each, four nodes of two threads, medians of 11 interleaved
runs. The machine's load was 125 to 200 on 32 cores, and single runs differed by up to twenty times. No such table has been
measured in a store.

| First estimate, 200 files and 200,000 | `late_by_depot` | `late_by_region_day` | `storm_week` |
| --- | --- | --- | --- |
| Before; hard links to full blocks | 83 and 180 ms: 2.2 | 80 and 386: 4.8 | 119 and 254: 2.1 |
| After; the same | 220 and 375: 1.7 | 250 and 963: 3.9 | 355 and 752: 2.1 |
| After; distinct files of 122 rows (`--tiny`) | 70 and 145: 2.1 | 96 and 197: 2.0 | 61 and 391: 6.4 |

Links make blocks that straddle midnight a thousand times too common, and each of those is probed 64 times.

Later, on a quiet machine of eight cores, with medians of 21 runs:

| | `late_by_depot` | `late_by_region_day` | `storm_week` |
| --- | --- | --- | --- |
| Hard links | 40 and 49 ms: 1.23 | 42 and 139: 3.35 | 46 and 86: 1.87 |
| `--tiny` | 18 and 37: 2.04 | 21 and 40: 1.89 | 17 and 59: 3.36 |

So the load was not the reason for the misses. The slowest single run took 189 ms.

## What grew with the table

A profile of the nodes showed:

1. **Each shift put all its chunks in order before it mapped one.** It now walks the first 2,048 ranks of the order, and
   sorts the rest when those run out.
2. **Nodes decoded the index again and again.** We had guessed that it was a cost of the first query only. But the load
   belonged to a job, and a job that was stopped at its first estimate took the half-done load with it. Nodes now load a
   large index when its table is added.
3. Every node worked out again which blocks the filter needs, and the planner summed all the weights several times.

**Still in proportion to the table:** judging a filter from the blocks' bounds, at the planner and once at each node; and
the estimator's pass over all the needed blocks for peaks and strata. Bounds for runs of blocks, with single blocks
looked at only at a filter's edges, would remove the first. Every node also holds the whole index.

## Indexing

Footers are read on every core, or on 128 threads in a store, where folders are also listed side by side. The 200,000
files took 3.5 to 7.9 s, and the node that did it peaked at 600 MiB. Neighbouring files with the same columns share their
arrays of statistics, since a few small arrays for each column of each file would come to gigabytes (calculated).

A refresh shares arrays in the same way, with the last index. It reads the new files, and one old file of each shape to
learn its columns, so that a column which no file has any more goes away. If a column's type changes, it starts afresh.
With one new file it took 1.25 and 1.30 s, and once 14.8 s, while another run was writing 200,000 files to that disk.
