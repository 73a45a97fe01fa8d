# 512. The scheduler against its goals

The parts were checked by reading the code and its tests. Misses are in bold.

| Part | State |
| --- | --- |
| An open-loop benchmark, and the policy in the simulator | Met: `bench/saturation.py` and `firstlight-sim load` ([130](130-scheduling.md)) |
| Openings go first, the sample's low levels stay cached, and slow lanes are raced | Met ([300](300-no-slow-node-sets-the-wait.md)) |
| Finishing is admitted by cost and memory, with no master; `queued`; 429 | Met. An opening now also asks for a turn once it holds a sixteenth of the cluster's memory. That bounds each opening, not their sum, and has only a unit test. |
| A refresh costs what has changed | **In part.** Top-k queries and groupings of groupings do. Queries in stages do not ([144](144-what-a-refresh-costs.md), [331](331-refreshing-from-changes.md)). |
| Refreshes take at most 15% | Met in the long run. Overdue answers may borrow 10 s ([321](321-refusing-before-the-collapse.md)). |
| Reports travel together, idle nodes take a straggler's chunks, one URL's jobs are spread | Met ([142](142-one-url.md), [143](143-the-end-of-a-wide-scan.md)) |
| A job is as wide as its work, and its fixed cost is small | **Only for openings.** See below. |
| Floors for ingest, continuous queries and builds; 429 for ingest | Met |
| Passing faults fail no job, builds are repeated, ended jobs leave etcd, lists are paged | Met ([140](140-failures-that-pass.md), [141](141-the-archive-of-ended-jobs.md)). Tombstones stay in etcd. |
| The test of 80 analysts is an ordinary one | Met, but on a full machine its margin is only 0.8 to 3.1 s ([510](510-what-80-analysts-waited-for.md)) |

| Figure | Goal | Measured |
| --- | --- | --- |
| Exact jobs in each minute, at twice and four times | 80% | At least 144% and 84% ([470](470-one-build-on-a-quiet-machine.md)) |
| The stoppers' p99 at twice | 2 s | **8.4 s** on the harder seed, from a cold cache. [511](511-the-first-seconds-of-an-overload.md) has the profile and the attempts. |
| A short exact query under the full load | 2 s | 0.09 s (470) |
| 800 analysts: the slowest lookup | 3 s | 0.30 s (470) |
| 800 analysts: the usable p99 | 0.3 s | **0.99 s** (470), not measured again |
| Waits are normal after the load | in 10 s | Met (470) |

## 800 analysts

An eighth of that day's asks come in one rush, so its p99 is about the time by which a rush's top-k queries are usable. A rush alone takes 1.05 to 1.85 s for that, with every core busy.
No order of work shortens it. By [470's](470-one-build-on-a-quiet-machine.md) 29 ns a row, one top-k query that needs all 300 million rows takes 0.27 s of all 32 cores, and a rush has eight top-k queries.
So the goal needs cheaper top-k queries. [The oldest's share](220-how-long-clients-have-waited.md) and [the order by submit](511-the-first-seconds-of-an-overload.md) were the attempts by scheduling, and neither was run with 800 analysts against its absence.

## A job's fixed cost and width

A query over one hour of 60 million rows cost four nodes 47 CPU-ms, under a profiler on a busy machine. At twice the capacity, the threads that do no computing had 31% of all samples.
About 13 points of that were the embedded store's system calls, above all the creation of files. Each node also compiles the query from its text.

An exact scan is still as wide as its blocks' placement. Folding it onto fewer nodes would save about 10 ms for each, but decoding a million uncached rows takes about 40 ms, against 5 from the cache. It was not built.
