# Who pays for a shortage of memory

**The problem.** A shortage failed the largest account for good. Testers showed that this could be
[a window that fits alone](bugs/windows-fail-for-anothers-memory.md), or [a job that only made an estimate](bugs/memory-early-answer-fails-its-job.md).
And [partial results](bugs/memory-partial-results-kill-coordinators.md) were in no account: a node of 256 MiB reached 1,552.
The options below were weighed by reasoning. Only the chosen ones were built, and nothing was timed.

## Windows

"Permanent only if larger than the budget, and otherwise wait" never ends for two kinds of window. One fits the budget, but not beside the
node's own caches. The other is too large, but grows by steps, and is stopped before it shows that. So a window may overdraw: it goes on while
the rest of the heap is under a fifth of the budget, or under half if no other job holds anything worth waiting for. The cache of columns is
evicted first. Whether a window fails then depends only on its own size.

A window still waits for as long as more than that is held by something that never lets go, such as another continuous query's tables.

## Partial results

| Option | Verdict |
| --- | --- |
| Divide a limit among the partitions | Refuses a skewed answer that fits |
| Charge them to the job's account as they arrive | Too late: every reducer may be sending at once |
| Spill them to the shared store | An estimate would wait for the store, and still merge millions of rows |
| Bound the sum, with each size sent ahead | **Chosen.** One place for SQL, commands and Rust programs |

With the bound alone, a plain `GROUP BY` of wide rows would have no estimates on a large cluster. So a partition sends only the first rows that
fit its share, and the coordinator shows rows up to the earliest point at which any partition stopped. Trusting the hash to be even would be
simpler, but could leave a gap in the rows. Receipts and an `OFFSET` need the whole top k, and are withheld if it does not fit.

## Early answers

Guards for each large shape, as there were for windows and offsets, miss the next shape. An account for each early task needs no list. Those
accounts are judged by their sum: sixteen small ones could otherwise leave an innocent job as the largest.

## Jobs of different ages

Nodes that [disagreed on age](bugs/memory-jobs-wait-in-a-circle.md) could wait in a circle. Ordering by the submit alone would turn that hang
into [a failure](bugs/memory-older-query-fails-for-a-younger.md), since the older job would find the younger's tables in its way. Letting it wait
for them brings the circle back. So the younger is unloaded, but only in a real shortage, and when nothing else is worth waiting for. Its running
tasks keep their handle and finish. Its next task loads the program as on a new node, and waits its turn.
