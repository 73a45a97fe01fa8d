# 90. Busy is not failed

## The problem

`make bench NAME=calm` sends the same 80 queries, on 30 million rows, to 8, 25 and 64 nodes that share four cores.
Nothing fails. With eight reducers a job, the old build moved 1,101 reducers on 64 nodes and took 22 jobs over, and each
of those added to the load that had caused it. Reading the rules showed four ways to take load for failure:

1. Each job had its own heartbeat, and a report counted only if it confirmed the latest assignment within 2 s.
2. A map rate was chunks over elapsed time, so a job that was queued behind 79 others looked like a straggler.
3. Reducers were compared with each other, though each shared its node with a different number of jobs.
4. The transport closed a link after 2 s of silence however late the node itself was, and failed every call on it.

## What was built

- **One detector on each node.** Any message shows that its sender is alive. A peer is pinged only if something depends
  on it and it has been quiet for 500 ms. A worker reports only what is new, and one timer serves all of a node's workers.
- **Quiet accrues more slowly under load**, by a factor of up to 8, which also spaces out pings, reports and resends.
  A refused connection and an expired lease are not stretched. Load produces neither, so they bound the wait for a real
  crash or freeze. That is what lets the stretch be generous.
- **A job's map clock** runs at the share of the node's threads that other work leaves it.
- **An allowance** multiplies the timeouts for work by the jobs that are queued on the node, and by the median slowdown.
  A starved node gets none. Exempting busy nodes altogether would be simpler, but beside a few heavy jobs every node is
  always busy, and no slow one would ever be left. That was rejected without a measurement.
- **A sender waits for a node since it last took a slice**, as entry [68](68-a-pause-during-a-rebuild.md) proposed, and a
  job leaves at most an eighth of its nodes for slowness in 10 s.

## Figures

One rush each, with seed 1, on a shared machine whose load average was 100 to 230. The old build was fully optimised and
the new one only lightly, so compare counts, and compare CPU only within a column. The last build also has the opening
of entry [77](77-pacing-a-job-by-its-answers.md).

| Eight reducers a job | Before | Stretch from late timers alone | And from the median slowdown |
| --- | --- | --- | --- |
| Reducers moved, on 8, 25 and 64 nodes | 18, 33, 1,101 | 0, 0, 2 | 0, 0, 0 |
| Chunks mapped again | 298, 1,097, 6,265 | 0, 0, 18 | 0, 0, 0 |
| Takeovers | 0, 0, 22 | none | none |
| CPU seconds | 64, 103, 226 | 76, 98, 138 | 78, 90, 117 |
| CPU on 64 nodes over that on 8 | 3.55 | 1.83 | 1.50 |

| The planner's reducers | Before (two rushes) | After |
| --- | --- | --- |
| Reducers moved | 0, 2, 6; 0, 4, 3 | 0, 0, 0 |
| Chunks mapped again | 215, 303, 964; 207, 478, 1,040 | 0, 0, 0 |
| CPU seconds | 42, 53, 74; 33, 49, 67 | 53, 72, 106 |
| CPU on 64 nodes over that on 8 | 1.89 | **2.00, where the aim is 1.5** |

My wrong guess was that a node's own timers show how late its messages are, as in Lifeguard. They understate it: nine false
verdicts remained on 64 nodes. With a quarter of the median slowdown as a second source there were none, in three rushes.

**The other side.** A node was frozen 8 s into the rush (`--freeze-after 8`). The slowest job left it after 2.1, 2.2 and
3.2 s on 8, 25 and 64 nodes: by silence on the first two, and mostly by its lease on the last. That is the time to the
verdict, and not an analyst's whole wait. The price is that a node which is cut off, but keeps its lease, may take 16 s
to be found on a starved cluster.

## The CPU that is left

False alarms and heartbeats were not the main cost of a wide cluster. A profile of one of 64 nodes, before the new opening
and with eight reducers, had about 40% of its samples on the network threads, 28% on the compute threads, over 16% on the
shuffle thread and 9% in polling the embedded store, and no function above 3%. The likely cause is what every job pays
on every node that it reaches: decoding and compiling the plan, and sending slices. This table has about four blocks for
each of 64 nodes. Giving so small a scan to fewer nodes is the next thing to try, and was not tried.
