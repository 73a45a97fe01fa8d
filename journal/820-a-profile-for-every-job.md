# A profile for every job

**Problem.** Nobody could ask why a query was slow: `EXPLAIN ANALYZE` was refused, and `progress` showed no time. Our own
runs on 400 machines said "not traced" again and again. A profile must be always on, add no message and no write, and stay
small on a thousand nodes.

## Where to meter

| Option | Verdict |
| --- | --- |
| The run queue's charges | Free, but elapsed time, by class. A stage or a preempted task shows only as the thread that is blocked for it. |
| **The memory account's tasks** | Chosen. All of a job's code already runs under its account, on whichever thread, helpers and stages included. A task reads the thread's CPU clock as it begins and ends, and every 100 ms. |

Storage knows no job, so it counts into a thread-local tally that the meter empties at the same moments. A user's commands
are counted from `waitid`, since most take less than one tick of `/proc`.

A job *waits* only while none of its tasks runs on that node. That time goes to whatever keeps its next chunk from starting.

## How it travels

A node's whole usage rides on each report, and on each partial result, since no report follows the last reduce. It is added
after the worker has decided to report, so it is never the reason for one. Spans are relative to the node's own start, which
the coordinator dates by the quickest message: no node's clock is trusted.

| Stored | Verdict |
| --- | --- |
| Every node's usage, like `costs` | About 100 bytes a node in each write: 40 KB at 400 nodes. |
| **Totals, percentiles, findings and 16 nodes** | Chosen. Under 2 KB at 1,000 nodes, which a unit test holds. |

A report updates the totals in constant time. The pass over all nodes is made at the end, and otherwise once in 10 ms for each
node, and never in a job's first second. A successor sets each node's first report against the part of the stored total that
no listed node accounts for. My first version did that only for unlisted nodes, and so counted twice what a listed node had
done since the last pass.

`EXPLAIN ANALYZE` is an ordinary job whose coordinator replaces the rows. So every client has it, with idempotency, failover
and cancels, and its profile is that of the real query with its estimates. It plans twice, once for the text.

## Measured

Three one-thread nodes on three cores of a very busy machine, with our own crates at low optimisation. Neither figure has been
taken on a release build, or on a cluster.

| Job | Profile's CPU over the kernel's count for the nodes | Samples in the meter, the profile and all reads of clocks |
| --- | --: | --: |
| A costly scan, 0.7 s of CPU | 78 to 84% | 0.3% |
| A window in stages, 0.9 s | 78 to 82% | 0.4% |
| Many groups; a join; commands | 78%; 79%; 80% | |
| A cheap scan, 0.06 s | **50%** | 1.1% |

The rest is the runtime's threads, mostly in system calls and wake-ups, and an idle node's 2% of a core. The last column is
from `perf`. It includes clock reads that were there before, and leaves out encoding the larger messages. The test takes
the idle nodes' share off the kernel's count, and over four runs of its five jobs saw 75 to 88%.

## What stands in the way

- **Tiny jobs miss the goal of 30%.** Their cost is messages and metadata writes, on threads that all jobs share.
- **Stages end together**, since each waits for all of the last. So a hot key seldom shows as a tail of `reduce`, and is a finding by the partitions' sizes instead. Spans by stage would show it.
- Rows and bytes are by node, and not also by phase.
- A fair comparison of nodes assumes that their rows cost the same. A node with a cold cache is called slow.
