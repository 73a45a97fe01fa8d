# Admitting jobs by their work, and not four at a time

**The problem.** On 400 machines a median of 11 jobs waited for one of four turns while the machines were half idle. A scan needs 0.04 s of
each machine and holds its turn for over a second, which goes to messages and stragglers.

The load model did not show that, since its scans were long and its messages did not queue. Its last argument now selects *virtual machines*: scans of the
measured length, a queue of 150 µs messages at each core, and analysts who watch for 2 to 12 s. All figures are simulated single runs unless they say otherwise.

## How much to admit

`load 100 6 1 4 0 1`, an overload. Rows after the first also had early forms of the next two changes.

| Admitted | Exact answers | Their median, s | Usable p99, s | Longest light gap, s | Idle while a light job is queued | Messages |
| --- | --: | --: | --: | --: | --: | --: |
| Four jobs | 20 | 22.7 | 0.54 | 6.9 | 29% | 0.5 M |
| 0.8 s of work | 48 | 8.4 | 0.60 | 7.6 | 11% | 0.6 M |
| 2 s | 30 | 16.7 | 0.62 | 6.7 | 3% | 1.0 M |
| 8 s | 9 | 22.6 | 0.72 | 7.6 | 0% | 1.5 M |
| Every job with small state | 6 | 23.4 | 0.87 | 14.7 | none is queued | 1.6 M |

**Having no turns was our wrong guess.** Every wide job costs every node a plan, refreshes and keepalives, so an overload finishes almost nothing.
We admit 1 s of work, of which no job counts for over a quarter. Long jobs therefore go four at a time, as before.

## Each change by itself

Means of `load 50 2 SEED 4 0 1`, seeds 1 to 4. Each row adds to the last. The waits differ by less than the seeds do, except in the first step.

| | Exact median, s | Usable p99, s | Messages |
| --- | --: | --: | --: |
| Before | 6.7 | 0.90 | 177,000 |
| 1 s of work, and no further large senders | 5.1 | 0.92 | 203,000 |
| The briefest job first on a node | 4.9 | 0.88 | 204,000 |
| Fewer messages | 5.4 | 1.04 | 165,000 |
| Lingering 0.3 s, not 1 | 4.9 | 0.85 | 171,000 |

A lone scan waits for no timer, but for its coordinator's core, which handled up to 11 messages for each node. With five, it takes 0.73 s on 400 nodes, down from 0.92.
The goal of 0.4 s needs a tree.

On processes, 24 nodes on five busy cores, there was **no gain**: a lone scan took 0.5 s with either build, and 24 at once all ended within 4.6 s, against 5.2.
Their median was worse, 4.5 s against 3.6, and so was the longest wait for a usable estimate, 2.3 s against 2.1. Those cores never idled. Every answer matched DuckDB's.

## The late refresh

A heavy job that lacked offers asked another eighth of its tasks every second, and all their slices shared the reducers. Asking the same tasks again
took the longest gap in 12 seeds of `load 16 1` from 11.3 s to 9.8. Asking those that hold least gave 10.4, and a reserve of small parcels 10.8.
[On 100 nodes one seed is still late](bugs/jobs-wide-shuffle-outlasts-its-reserve.md).

## What stands in the way

`load 400 2 1 4 0 1`, in which one node in fifty is six times slower, at messages too:

| | Exact answers; median, s | Usable p99, s | Longest gap: light; heavy, s | Idle while queued | Verdicts of `unconfirmed` |
| --- | --- | --: | --- | --: | --: |
| Before | 15; 19.4 | 0.47 | 6.8; 19.1 | 67% | 11 |
| Now | 32; 9.7 | 0.54 | **17.5; 27.0** | 4% | **588** |
| With 0.5 s of work | 32; 5.6 | 0.47 | 23.1; 16.3 | 35% | 76 |

With those nodes only 2.8 times slower, the chosen 1 s gave 44 exact answers against 21 before, with a median of 4.9 s against 11.1, a p99 of 0.44 s against 0.35, and a
longest gap of 8.7 s against 7.7. But 0.5 s of work then had a gap of 23 s, so the slowest nodes are not the whole cause.
We infer, without having traced it, that a node which coordinates several wide jobs falls behind with their messages. The model has no `stretch`, and finds no node starved, so it lacks the real remedies.
Restarting the wait for a confirmation while others keep coming did not help (483 verdicts).

Most verdicts with no fault are hedges, which take no work away: 2,687 in that run, and all 343 in rushes on 36 processes. Admitting more jobs makes more of them.
