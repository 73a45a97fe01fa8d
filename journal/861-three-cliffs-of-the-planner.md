# Three cliffs of the planner

60 million rows, on four nodes of one thread, on a busy machine. Each figure is one run with early answers.

| Query | 3d0ee349 | Now |
| --- | --- | --- |
| Top 100 shipments by their charges | 14.5 s, one reducer | 8.6 s, four |
| One depot's self-join | 30.8 s; 61 CPU-s | 1.3 s; 1.5 |
| `avg(charge) OVER (PARTITION BY service)` | 105 s on 104 million rows | 0.6 to 1.4 s |

## A grouping by the sampled id

Capture-recapture on a sample of keys finds the number of keys in that sample. It is now divided by the sample's share, less the heavy hitters.
The result sizes the reducers, and decides whether a distinct count narrows. How deep a job reads the sample is still decided as before.
A forecast that proves wrong is not corrected while the job runs.

## A self-join with one selective side

Running key by key shuffles every row that either side needs. Stages filter the large side by the small one's keys, but scan it for every answer.
They are now chosen if the sample shows one side to be under a 32nd of another, and their plan really has a key list. That list holds
a million keys, so a far larger table still runs key by key, at the cost of one shuffle.

## Totals of a few partitions

The window becomes an aggregate, which is broadcast and joined with NULLs equal. The index does not know how many strings a column has, so
two blocks are read, and a flag in the stored plan records the choice. Capture-recapture would take a few common keys among many rare ones for few
partitions. So every block is assumed to bring as many new keys as the second did.

The first version looked only at the table's size, and so scanned it twice for a selective `count(*) OVER ()`. Many rows must now pass.

A window adds floats in order, and an aggregate exactly. So a query that may run key by key is never rewritten, or `--blocking` would change its last digits.
Over 50 million rows the rewritten query has no early answer, like any whose scan waits for a stage.
