# 232. The allocator's cache misses and page faults

The setting is that of [230](230-what-early-answers-add.md).

## Small blocks

The allocator was 12% of a rush, and half of that was one instruction: the load of the next link in a free list. mimalloc goes through all of a page's free
blocks before it returns to one that was just freed, and a chunk's buffers sweep the caches meanwhile.

Each thread now keeps its last 32 freed blocks of each size up to 256 bytes. Switching that off in a running node took `top_customers` from 1.05 to 1.12 CPU seconds,
eight top-k queries from 3.60 to 3.86, and `late_by_depot` from 0.173 to 0.181. **The small rush did not change**, so the profile promised more than it gave.
A kept block can pin a page, so nodes of under 2 GiB keep none.

## A node near its budget

[152](152-a-node-near-its-budget.md) left this unmended, since the node had no slack. It has some now: a rush holds under 100 threads, and copies less.

From three quarters of its budget up to seven eighths, a node of 1 GiB or more keeps a thirty-second of it as large freed blocks. Unlike the earlier attempt, they are mimalloc's own blocks, found by their
usable size. So nothing is rounded, a reallocation copies no more than it did, and a roomy node pays one comparison.

80 queries to exact on a node of 1,024 MiB, with the packed cache on disk. Each start of the node ran two rushes, and the builds took turns:

| | CPU seconds | In the kernel | Million faults | Peak MiB |
| --- | --- | --- | --- | --- |
| Without spare blocks | 24, 28; 29, 51 | 7, 10; 10, 28 | 1.1, 1.5; 1.6, 5.9 | 820, 808; 953, **1,028** |
| With them | 24, 25; 23, 24 | 6, 7; 6, 7 | 0.6, 0.7; 0.6, 0.9 | 862, 924; 894, 920 |

The blocks halve the faults, and cost up to 115 MiB of peak. No rush with them passed the budget, of six. But nothing in them prevents the bad run of the first row: above seven eighths
a node still purges at once, and memory that nothing counts can still take it to its budget. That run is no bug, since [the promise](../docs/guarantees.md#time-and-memory) is
1.25 times `--memory`, and it took 1.004 times.

Purging only when a watcher finds much garbage was rejected without a trial. It would make the budget depend on that thread's getting a core in time.
