# 361. Threads that help

**The problem.** A node evaluates a broadcast side before it maps its first chunk, and did so on one thread. In TPC-DS such a side may join and aggregate
3 million rows.

| Option | Verdict |
| --- | --- |
| Lower the limit on small tables, and use stages | Not built. The sampled table's rows would be stored to wait for them. |
| Let maps read a constant stage | Not built. It is the best on many nodes, but changes the protocol. |
| Start threads, or use DataFusion's | Not built. They would be outside the scheduler's shares and the memory budget. |
| **Queue helpers on the node's own pool** | Chosen. The task works through its morsels itself, and a helper takes some if it gets a thread. |

Results are put together in the morsels' order, and the first error in that order wins, so the outcome is a loop's. A helper's allocations move to
the task's account with its result. A helper that is stopped stops the task, since some callers ignore errors.

A hash table is built in up to eight shards. Numbering a bucket by its first row lets the shards agree with no merge, and a table of unique keys
then needs no list of members at all.

**The cost.** Every node still does all of the work, so this saves time and no CPU. Continuous jobs and the planner get no helpers.
