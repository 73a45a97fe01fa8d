# One policy for overload

## The problem

On 400 one-core machines, beside four heavy groupings, a query of two million rows crawled. Reading the old policy gave five causes.

- A job went first only for one second of each node's wall clock, so a slow or cold node cost it its place.
- Background work was charged 5 ms an item, whatever it took, and had half the node while a refresh was near.
- Heavy jobs' small tasks went ahead of every job, uncharged.
- A task was preempted only after 250 ms, and a small query needs the thread several times, on its slowest node.
- A job that became usable spread to every node before its client could cancel it.

Nothing limited how many jobs ran to the end at once, so under overload few did.

## How it was measured

`bench/saturation.py` offers jobs in an open loop, at a multiple of the measured capacity. At twice the capacity, on four cores
and 60 million rows for 45 s, the old policy was offered 670 jobs. It finished 14, 8 and 9 in the three thirds of the run, and none of the 20 heavy
ones. Jobs that stop at a usable estimate waited a median of 13.5 s, and 64 jobs had a refresh of over 10 s. That is one run, on a very busy machine.

At the same rate, the new policy was offered 664 and refused one. It finished 33, 29 and 29, and 5 heavy ones. Jobs that stop waited a median
of 0.31 s, with a p90 of 3.3 s and a p99 of 28 s, and no refresh took over 10 s. That run had a lightly optimised build with other changes to
scans and estimates, and a load average of about 50 against 220. So the gain is not the policy's alone.

`firstlight-sim load NODES TIMES` runs the real coordinator, worker and run queue on one-thread nodes of unequal speed, with tasks that
cannot be interrupted. Its costs are a model. Each row is one seed of 30 s on 400 nodes, in seconds.

| Policy | Load | Usable: median | p99 | Lookups: median | Longest refresh |
| --- | --- | --- | --- | --- | --- |
| old | no heavy job | 0.30 | 2.15 | 7.95 | 5.4 |
| old | four heavy jobs | 0.59 | 4.97 | 29.1 | 16.4 |
| old | the same, with a cold sample | 0.83 | 24.4 | 20.5 | 14.5 |
| old | twice the arrivals | 0.44 | 6.27 | 24.6 | |
| classes and floors alone | four heavy jobs | 0.51 | 12.2 | 8.15 | |
| new | four heavy jobs | 0.30 | 1.51 | 7.73 | 6.4 |
| new | the same, with a cold sample | 0.50 | 3.10 | 9.26 | 7.7 |
| new | four times the arrivals | 0.22 | 1.26 | 24.6 | 9.3 |
| new | four heavy jobs, on 1,000 nodes | 0.21 | 0.95 | 30 or more | 36.8 |

The old policy's runs at four times the arrivals, and on 1,000 nodes, did not end in the 170 s allowed. The new rows are of 62d8fa07,
before a wide scan's tail was shared out. In them, only 2 or 3 exact jobs finished in each run.

## The options

- **Classes with floors, on each node alone.** This was the first guess, and it made the p99 worse. Usable jobs still spread, a lookup on
  400 nodes ranked as cheap on each, and one slow node held up an opening.
- **A master that admits jobs, or a queue in the store.** Not built: the first must fail over, and the second costs writes for each change of place.
- **Chosen: the coordinator decides its job's phase, and three witnesses order the tickets.** They store nothing, and a job that hears from none
  goes ahead. Openings are ranked by their cost to all their nodes. A usable job waits a second before it spreads over a busy
  cluster, and a slow node's part of an opening is raced after 200 ms. These four were not measured one by one.

A place for the oldest job was not enough against starvation. If its state did not fit, it waited for younger jobs that had begun, and a
stream of short jobs could keep all those paused. This was found by reading. The holder with the least work left now inherits the turn.

[Operations](../docs/operations.md#which-jobs-go-first) states the policy.

## What is left

- Refreshes may take 40% of a node while one is overdue, not the design's 15%. The promise of 10 s was put first.
- A cold sample still costs an opening its reads. Only the cache of columns can mend that.
- Exact answers on unequal nodes wait for their stragglers.
- On 1,000 simulated nodes, lookups and the longest refresh were far too slow. That was not traced.
- At twice the capacity the slowest openings still wait over 20 s, and [the 80 analysts](bugs/jobs-answers-are-late-under-80-analysts.md) can still be late.
