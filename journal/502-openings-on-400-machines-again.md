# 502. A run on 400 machines that was lost

## The question

1. What do [bundled lanes, reserved nodes, fewer reducers and bursts](500-what-saturated-nodes-cost.md) take off [a p99 of 2.2 and 2.8 s](402-the-last-run-on-400-machines.md), on the same two days and on a new one?
2. How does a slow ask's time divide between its mappers, its reducers and its coordinator?
3. Are [heavy jobs](501-heavy-jobs-on-hundreds-of-nodes.md) as fast again as in entry 301, with no gap of 40 s?
4. How long is the wait around a killed and a frozen coordinator, in a rush?

One machine cannot say. Lanes are bundled only among 128 nodes or more, and the nodes that set the wait are saturated by a network that uses their one core.
A hundred machines have not predicted 400, so the cluster has 400.

## The answer

**There is none. The table's sample was never built, so no day was played.** The changes of entries 500 and 501 are unmeasured on real machines, and entry 402's figures stand.
The build was `9f90f2c6` with tracing, on entry 402's set-up. The run took 243 core-hours.

| Seconds into the sample's build | Seen in the logs and the machines' loads |
| --- | --- |
| 0 to 210 | One of the 16 store servers was saturated all along, with a fifth of it taken by its host. The store kept one copy of each byte. |
| 86 | The first read failed, after 76 s. We infer that it waited for that server. |
| 90 to 240 | Each failed map task also cost its node its reducers: 55 such moves. By 310 s, 97,646 chunks had been mapped again, about three times the table. Nodes had fetched 213 GB, for a table of 73 GB. |
| 232 to 245 | The coordinator fell silent, and so did its successor. That was not traced. |
| 300 to 470 | While reducers wrote the sample, another store server ran out of memory, and the kernel killed it. Its part of the table could no longer be read. |
| 1,030 | A second build failed, after eight tries. |

Entry 402's build made all three samples in 335 s. We cannot rule out that this build's changes made the second and third rows worse, but the rule that moved the reducers is old.

## What to do differently

- **We did not watch the build.** One blocking wait and interruptions of our own meant that we first looked after 11 minutes, and found the dead server after 18. The budget then had no room for a restart.
  Look at the job's `partitions_rebuilt` and at the store's servers every minute, and have a dead server restarted at once.
- **A map task that fails to read the store should not move its node's reducers.** By the code, any transient failure excludes the node from the whole job (`protocol/src/coordinator/failures.rs`).
  With a slow store, each such move maps thousands of chunks again, which makes more reads fail. This is not mended.
