# 340. Shared scans, with no common order

Where a table outgrew the caches, each exact scan read and decoded it again: about 32 ns a row, against 4 from memory.

| Design | Verdict |
| --- | --- |
| A circular cursor on each node, which a job joins in mid-cycle | Not built. A rank follows from the stored plan alone, and a map is committed by prefixes, so both would change. |
| One order for all jobs, with the hindmost going first until they form a convoy | Not built. Only four jobs finish at once, so it gains fourfold at most, and each newcomer stops the others. |
| **The job that reads a block maps it for all that will need it, and they put their pages aside** | Chosen. No order changes, so it is also right for jobs with no sample, and queued jobs can ride. |

The third follows from a law that the engine already had: a chunk's page depends only on its plan and its block. A page of few groups is far smaller than the columns.

## Results

72 questions at once, none a top k, on 60 million `compacted` rows. One node of six threads had 192 MiB for columns, about a fifth of them, and `--cache 0`.
The machine's load was about 100 on 32 cores. Sharing was switched off in the running node, in turn. The answers were identical.

| | CPU s | Columns decoded | Chunks that rode | Exact: median, last (s) |
| --- | --- | --- | --- | --- |
| Early answers, not shared | 39.0, 39.4 | 27,200 | | 4.3, 15.4 |
| Shared | 27.8, 28.1 | 19,000 | 39% | 3.8, 9.7 |
| `--blocking`, not shared; one run | 33.3 | 25,700 | | 5.2, 16.6 |
| Shared | 18.3 | 8,300 | 78% | **5.8**, 7.7 |

That is 1.4 and 1.8 times, where a prototype with no cache at all gained 4.9. As [95](95-shared-scans.md) foresaw, sharing can delay the median.
Why fewer chunks ride with early answers was not found out. A job rides only once it is usable, the sample's blocks are never shared, and larger pages fill the 50 MiB sooner.

The first build shared nothing, yet mapped every rider: it dropped their pages. Only the counter showed that, so the test asserts on it.

## A costly rider

Review found that the riders' time was looked at only between riders, so the first one's chunk always ran to its end in the leader's turn. A cheap query could so go at the pace
of the costliest on its table. A rider's chunk is now given up at its next check once it has taken six times the leader's, and at least 50 ms.
Three failed rides in a row end a job's riding. One would be too few, since page faults can make any chunk slow. The figures above are from before this.

## What is left

- Object stores and several nodes were not measured. On a large cluster a queued job is on few nodes, and rides only there.
- Jobs of several stages take no part.
- **A large row group with no page index is still fetched by each node that has one of its blocks.** Placing them together changes what a stored plan means.
  Not splitting the group changes the index of unchanged files, whose version must stay the same. Either needs a new format.
