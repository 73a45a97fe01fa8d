# 98. The full load on 25 and 100 machines

Commit `9524108` was measured on one-core virtual machines. [Performance](120-earlier-measurements.md#hundreds-of-machines) has
the set-up and every run. This entry is the diagnosis. Nothing in the engine was changed, so no remedy below has been tried.

## What was missed

On 100 machines a usable estimate took a median of 1.04 s and a p99 of 49 s, where the goals for 400 are 0.3 s and 1.5 s.
The longest gap between refreshes was 21 s, and some asks around each fault took 28 s or more, or were never usable. So 400
machines were not tried, nor were Spark, a limited network or several nodes on a machine.

The old collapse did not appear at these sizes. No job failed, no reducer moved without a fault, and the store saw 200
requests a second. A query alone was usable in 0.15 s at both sizes. What is left is the order of work on a saturated node.

## 1. Overdue refreshes take over the scheduler

A quarter of the analysts let their jobs run on, and that is more work than these machines can do. The number of running
jobs grew from 25 after 20 s to about 150 after 120 s. The rule for overdue jobs was made for a recovery, when one job is late:

- A job is overdue on a node once its last cut is older than its period and 2 s, so 3 s by default (`worker/driver/chunks.rs`).
- While any job is overdue, the background gets half of the node instead of a sixteenth (`RunQueue::charge`).
- Within the background, overdue jobs go before all others, with no limit (`Background::next`).

With dozens of jobs, we infer that one is always overdue. A job with large state is overdue even when all is well, since
`RefreshTimer` spaces its cuts up to 7 s apart. So the foreground loses half of each node for good, and "least work left first"
never gets a turn. A job that has used its second in the foreground then runs only while it is overdue itself. One such
job had read 99.76% after 5.5 s. **It then advanced by one block about every 3.1 s, and was exact after 59.6 s.**

The test was to repeat the load with `--every 8s`, so that a job is overdue only after 10 s:

| 100 machines, full load | The default period | `--every 8s` |
| --- | --- | --- |
| Usable: median, p90, p99 | 1.04, 8.6, 49.3 s | 0.33, 1.9, 6.6 s |
| The same, for the queries that the sample suffices for | 0.99, 6.7, 21.6 s | 0.33, 1.6, 4.4 s |
| First estimate: p99 | 3.7 s | 1.2 s |
| Jobs that ran on and became exact | 11 of 144 | 41 of 110 |
| Chunks mapped; estimates made | 1.6 million; 5,725 | 2.4 million; 1,365 |
| Longest gap between refreshes | 20.6 s | 18.0 s |

That is one run each, with different draws of the analysts' times. The option also makes fewer estimates, so the run does not
separate their cost from the scheduler's rule. It is no cure either: 61 jobs had a gap of over 10 s, against 3.

What to try: count a job as overdue only when it nears the promised 10 s, or is recovering; give overdue jobs a share of the
background rather than all of it; and lengthen the period by itself as a node's queue grows.

## 2. A query that outruns the sample waits for the slowest node

Two of the 80 queries were usable only beyond the sample on 100 machines, and eight on 25. Most are selective, and group by depot.
On `compacted` the table's blocks seldom improve on the sample ([entry 79](79-percentiles-and-the-handover.md)), so the worst of them
is not usable with 99.9% read, and waits for its exact answer. It was 13 of the 14 asks that were never usable on about 100 machines.
Combining the blocks that were read with the sample's rows from the unread blocks alone would narrow its intervals as it goes.

The backlog also gathers on a few nodes. On 25 machines, one node's compute thread got 38% of a core, where the median was
60%. One heavy job was at 88% after 58 s, with work left on only three nodes, and at 99% after 135 s. No speculative run was started in
either run of the full load without faults. By the code, the timeout is multiplied by the jobs queued on the node, and a
helper is taken to be 16 times slower. Map tasks are therefore never moved off a node that is merely the most behind.

## 3. A rush is too slow even alone

With nothing else running, a rush on 100 machines had a median of 0.48 s and a p99 of 3.1 s. So mending the above will not
reach the goals on these machines. Under load, top-k queries are the slow class: with `--every 8s` their median was 1.2 s, and that of
the others 0.29 s. A profile of a slow node in a rush is flat. Compute had 54% of the samples, network threads 14%, the
tunnel 9% and the shuffle thread 6%, and the largest function was zstd's decoder, at 5%.

## Seen, and not explained

- On 25 machines, a job of 500 groups made a cut at about the time that one of its mappers was frozen. That cut was still unanswered
  43 s later, when the job was cancelled, and no verdict was logged but the move of the frozen node's maps. The job had been taken over
  35 s earlier. A `top_customers` took 35 s to recover from the same freeze.
- The store's own metadata server sent 176 MB a second at 100 machines, and 20 at 25. Every job lists its table, which had 2,500
  files and 625, and we suspect that. If it grows like this, it is what fails first at 400.
- One node made a quarter to a third of all requests to the store.
- A node that thaws is called `starved` by its peers for a while. No work was moved for that.

## What went wrong in the measuring

- `bench.streams.live` could not be aimed at a running cluster at all, and then checked its windows through a node that had
  been killed. Both are mended. The second, and a time limit of ours, left both runs at 25 with their windows timed but unchecked.
- The first run with faults at 100 began 3 s late, so its faults fell just before the rushes. A shorter run then struck inside
  them. Both are reported.
- The heavy jobs are those that the distributed oracle can check. They have less state than the distinct counts and the grouping by
  shipment that `bench.analysts` runs.
