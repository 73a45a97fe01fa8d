# 66. Containing a greedy query

Only runs were budgeted. What an operator allocated while it ran was not, and a chunk or a call into DataFusion kept its
thread until it returned. On three nodes of 512 MiB, each killed at twice that, the old build lost a node within seven seconds to
`array_agg` or `string_agg` over a window, a join on a hot key, nested `||`, nested `replace`, and a regular expression
that differs for each row. During a band join a small query waited 220 s. All figures here are from 12 million reference
rows, on a **shared and overloaded** machine (load 60 to 110 on 32 cores).

## Options

Only the last was built. The others were ruled out by reading.

| Option | Why not |
| --- | --- |
| DataFusion's `MemoryPool` | It knows only what operators declare. Expressions and the window operators, where the trouble was, declare nothing. |
| Fail the allocation | Rust aborts the process on a null pointer, and unwinding out of an allocator is undefined. |
| A process for each query | It would contain everything, but state, caches and the exchange are shared by design. |
| A fixed limit for each query | A limit that is safe for 50 queries at once refuses what one could easily do alone. |
| **Count in the allocator, and check between steps** | Chosen. It sees every allocation, whoever wrote the code. |

## The design

**Who fails.** The heap is counted exactly, and each task is charged what its thread has allocated and not freed. That charge is
approximate, since memory changes threads, so it mainly chooses the victim. A query fails when the *heap* would pass the budget,
queries hold over a quarter of it, and that query holds the most. Pages that are handed to the node's space come off the
task's charge. A stop is recorded on the task, so code that swallows an error cannot turn it into a wrong answer.

**Steps must be small,** because a kernel cannot be interrupted.

- At each check a task reserves as much again as it holds beyond 32 MiB. That covers every "concatenate all the parts" and every
  vector that doubles, in our code or DataFusion's, with no list of them. The price is that one operator may hold only half of what is free.
- `take`, `concat` and the copying of a constant are weighed exactly beforehand.
- A function is called on as many rows as keep a bound on its output under 16 MiB. The bound is loose for `replace`, but a loose bound only
  makes more steps. Refusing by it would have refused sound queries.
- Inside DataFusion's joins and windows, our own expressions and thin wrappers around window functions are the checks. They
  replaced the separate overflow-checked arithmetic that those operators had.

**Yielding.** Running other work on top of the long task's stack, as merges do, cannot work here: the inner work may be as long,
and DataFusion's runtime cannot be entered twice. Instead the thread leaves the pool after 250 ms, a new one takes its place, and
the task goes on in 20 ms loans that the scheduler ranks like any errand of its job.

## What the fuzzer and the tests found afterwards

Two runs of the fuzzer, of 80 and 150 queries, each found one harmful query, and a third of 130, after those were mended, found none.
Cases written by hand, and the tests of limits, found the others.

| Found | Cause | Remedy |
| --- | --- | --- |
| A job with no chunks could not be cancelled at all | It begins at its complete cut, and the coordinator waited for "the last estimate" to stop with | No client can have seen one, so it stops at once |
| `NOT IN` over two small tables went on after a cancel | DataFusion goes through every pair of rows with equal keys, even to learn only that a key exists | It is given each key once, so the query also finishes |
| A pattern for each row took a node to 828 MiB, and a small query waited 8 s | A step keeps every pattern that it compiles | Rows are sorted by pattern, and a step takes four: 252 MiB |
| A sound query with a large answer ran out of memory | Frames that the store's threads freed stayed on the task's count, and were then reserved again | They are not charged, and no task is charged more than the heap holds outside runs |

The last was a wrong guess: that an inexact charge could affect only the choice of a victim.

## What it costs

Milliseconds of the node's processor time for one query, old and new builds alternating: the median and the range, of 15
samples for the first and 7 for the rest. The new builds were incremental ones, and the second has other changes too.

| Query | Old | First build | Old, again | Second build |
| --- | --- | --- | --- | --- |
| `late_by_depot` | 106 (99 to 122) | 109 (97 to 118) | 123 (104 to 132) | 122 (111 to 137) |
| `late_by_region_day` | 100 (88 to 113) | 103 (87 to 117) | | |
| `top_customers` | 1,495 (1,460 to 1,585) | 1,485 (1,395 to 1,530) | | |
| `row_number` and a running `sum` | 1,230 (1,140 to 1,340) | 1,450 (1,330 to 1,660) | 1,480 (1,240 to 1,730) | 1,490 (1,340 to 1,610) |

A check for every value of a window cost 18%, so values of a fixed width now share one among 32. Under Callgrind the main query's
chunks went from 1,868 to 1,942 million instructions. Of those 73 million, 66 are in a Parquet routine whose source did not change,
and which the incremental build presumably compiled differently. The rest is 0.4%.
