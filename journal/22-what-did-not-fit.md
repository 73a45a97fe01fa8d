# 22. What did not fit: hot keys, large answers and percentiles

**The problem.** Three things were held whole, whatever the budget: a window function's partition, an exact answer (as
Arrow, and then several times as JSON), and a group's values for a percentile. We knew from reading the code, and from
[17](17-memory-and-backpressure.md), where a large answer took a node of 128 MiB to 436.

**All three are one problem: rows must be seen in order.** So there is one external sort, whose runs spill like any others.

| What | Now | Not chosen, and not built |
| --- | --- | --- |
| A window | DataFusion's own operator streams over our sorted rows. A partition's total takes two readers, one ahead of the other. | Doing this only for keys that turn out hot. A float's last bit would then depend on its neighbours in a bucket. |
| A large answer | Reducers sort into the shared store, the coordinator merges from there, and followers send the stored event in pieces. Under 2 MiB, nothing changed. | Planning such a query as an `--output`. It would lose its intervals, and sizes are only guessed. |
| A percentile | Distinct values are counted across the cluster, sorted, and read twice. It costs the query its intervals, so only where two blocks suggest 8 million values a group. | A sketch: the answer must be exact. |
| A group that was not spread | Past a sixth of the memory for runs, the job fails and says why. | Going on, which could kill the node and every job on it. |

`tests/test_limits.py` holds each of these to 1.25 times a budget of 128 MiB, over 2.4 million rows. In the skewed ones, half
have one key and a quarter have none. Our first try failed one: a top-k of a million held 16 MiB, and then sorted it in one piece.

`INTERSECT ALL` and `EXCEPT ALL` number each row's copies with a window, and so inherit its bound.

## When to use stages

TPC-H at scale 10, four nodes on a quiet machine of 8 cores. Seconds, the worse of two runs, by the most rows read whole:

| Query | 2 | 7 | 9 | 11 | 17 | 22 |
| --- | --- | --- | --- | --- | --- | --- |
| 50 million, as it was | 2.8 | 3.3 | 7.0 | 0.5 | 1.4 | 4.6 |
| **4 million** | 0.2 | 2.0 | 2.6 | 0.1 | 1.2 | 0.3 |
| 1 million | 0.3 | 2.9 | 9.0 | 0.1 | 4.7 | 0.2 |

`make tpch` there afterwards: all 22 equalled DuckDB's, in 0.3 to 12.5 s undisturbed and 1.4 to 19.7 s with a node killed.
DuckDB took 0.1 to 1.0 s, so the joins of large tables are still up to 16 times slower than it. A second
round, on a later build, was equal too, and took up to 13.9 and 20.6 s.

## Users' programs

- **A chain's attempts.** [13](13-stages.md) said that a stage which is not deterministic goes unseen. That is true of the
  protocol, but only a chain gives a user stages, and it already sealed its own (`programs/chain.rs`). Nothing had shown that
  through the binary; now a fickle reducer, mapper and combiner each fail their job after a kill. The simulator runs no
  programs, so it cannot see the seals.
- **Rust that hangs.** A thread cannot be killed, and a process for each call would need the trait to cross a pipe. So each call
  gets a thread that can be abandoned. Silence is counted in looks, so a frozen node does not blame the program.

## The fault test's new jobs

A further client runs stages, programs and outputs, so the others' load is as it was. Its first run failed: `rank() % 7` came as a
decimal, because DataFusion's ranks are unsigned. We fixed that in the engine, and the next run on each store held. Its
programs' input was later cut into 50 files, not 120, since the oracle took 0.3 s for each of their answers.

A later run failed too: a node was killed within a submit, and its empty hidden folder would have stayed for an hour. Once a retry
has stored another plan, the next sweep now removes it. No run has been made since that fix.

On four quiet cores the short form, on the embedded store, took 118 s with these jobs and 126 s without: answers are now
recomputed four at a time.

## `transit_by_service`

Its profile is flat: no function has over 7%, for every row is merged about three times and combining cannot shrink it. Two
things stood out, and were changed: `min` of short strings now compares them as numbers, and a merge no longer searches a page
twice for each piece. Answers that take seconds are also spaced, to a third of the job's time or 7 s apart.

Four nodes on one virtual machine of 8 cores, with 150 million rows. The builds also differ by a quarter of an hour of others' work.

| Seconds | With early answers (4 runs) | `--blocking` (2) | DuckDB (3) |
| --- | --- | --- | --- |
| Before | 10.3 to 12.7 | 8.5 to 8.7 | |
| After | 8.1 to 9.0 | 7.7 to 7.8 | 6.8 to 7.0 |

So DuckDB is still ahead, and early answers cost 1.05 to 1.17 times. Half an hour earlier the old build had taken 5.3 to 7.1 s on
the same machine, so only neighbouring runs can be compared. The shuffle is as it was, 1.8 GB. An outside check with DuckDB found no
problem in the exact answer or in 11 early ones, 7 of them from a node of 256 MiB that held 1.2 GB of state, took 91 s and peaked at 230 MiB.

**Not solved.** With 300 million rows the state no longer fits that machine's 22 GiB. The job took 37 s (51 to 53 before), nearly half
of its CPU time in the kernel, and **every run had one wait of 17 to 22 s for a refresh**. We guessed that a receiver took
one page for each chunk that it mapped, and let it read 12 ahead. The wait was still 21 s, so that was not kept. And in one
blocking run of two, with no fault, eight partitions were moved until one node had them all, and it was cancelled after 131 s.
We suspect that nodes stalled in page faults looked starved (`coordinator/starvation.rs`), but did not show it.

## Known limits

- A hot key's join, window or percentile is still one thread's work.
- `docs/sql.md` lists what is still held whole.
- If a shelved answer is damaged in the shared store, the job fails. ([57](57-large-state.md) has since mended that, and the waits above.)
