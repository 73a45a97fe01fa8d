# 240. Candidates for extreme rows, spread over all reducers

[On 400 machines](200-the-new-policy-on-400-machines.md) the sample of 4 billion rows never finished building. The candidates for
[extreme rows](85-the-level-of-extreme-rows.md) had 1/64 of the hashes, so three of 200 reducers spilled 3.5 GB each, where the median got 0.15 GB.
Those three were moved for being slow, and each node that rebuilt one lost its lease.

## Where the candidates go

| Option | Why it was or was not taken |
| --- | --- |
| A range of hashes in proportion to the pilot's count | A pilot misses an incident, and an incident's rows are all candidates. |
| A range in every partition, in the table's order | An incident in 0.5% of the table still goes to one reducer: 28 times the median at 1/28, by calculation. The level would also be 200 small row groups, and every query reads it first. |
| Screen in `combine`, by the tally so far | `combine` sees one range of hashes at a time, and pieces are opaque. |
| **Scatter the pieces by block and batch, and let the coordinator write the level** | Taken. |

Each reducer keeps what the thresholds make extreme, and returns it as its partial result. The coordinator sorts those pieces and writes them,
so the level has full row groups at any number of reducers. That bounds the level by one node's memory, so it now holds at most 64 MiB of
the table's files, as well as 2^20 rows. A unit test puts an incident of 1,000 blocks among 400,000, and each of 200 reducers gets 40 to 115 of its 15,000 pieces.

## How many there are

Twice the 99th percentile's distance lets through a fixed share of a heavy tail, 0.7% for Pareto 0.5, though a table of 4 billion rows can take only 0.03%.
A column's screen now also lies where the median pilot batch has four times the budget's share, and at least four values. That is about 0.1% at 4 billion rows,
and changes nothing under about 400 million. The median keeps one batch from inside an incident from raising it.

## The lease

A rebuild asked every holder at once, and each may have a window in flight: 100 MB for 400 holders, which is over a second on those machines,
ahead of each renewal. A node now fetches from 16 holders at a time. A turn belongs to a holder and not to a fetch, or one frozen holder of 200
partitions would take every turn. A holder that is silent for half a second gives its turn up. Clusters of up to 16 nodes are unchanged.

**That the queued bytes cost the lease is an inference, and none of this has been run on 400 machines.**
