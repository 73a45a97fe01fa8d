# 330. A top k's sampled rows travel as rows

## The problem

[On 400 machines](212-the-full-load-on-400-machines.md), top-k queries were a tenth of the asks and 40% of the slow ones. One estimate shuffled 100 to 260 MB for a state of 3 MB.
A lane has a row or two of most of 50,000 scanners, and each such group travelled with its hash, its exact sums, and its totals and moments for each level.
That is about 100 bytes in memory, for a weight that takes two. The reducer also decoded every page twice: once to check it, and once to merge it.

## Options

| Option | Verdict |
| --- | --- |
| Moments only for the groups that are shown | A mapper cannot know those. A second round would map the sample twice. Not built. |
| Moments with fewer bits | A variance is a difference of moments, so it would change the intervals of groups with little spread. Not built. |
| Leave out the totals and moments that follow from the state | On paper, a third of the bytes for one row, but two thirds for two, and nothing where a parcel has two levels. Not built. |
| **List the rows, and aggregate them once enough have met** | Built. It needs no code for any one aggregate, and serves random groups too. |

A chunk of the sample lists its rows if their packed values would take fewer bytes than its sums and moments, and it has at most twelve for each group and level.
A mapper's merges decide again, and a reducer always aggregates. With it came four smaller changes:

- Doubles that are short decimals are sent as their digits.
- Hashes of integer keys are left out, and computed again. This serves every shuffle, spill and checkpoint. Checkpoints belong to one build, so none had to stay readable.
- An encoded page carries its own size and first hashes, and is decoded only when it is read.
- A reducer counts all whole levels as one, since estimates only read them together. At the last cut it merges no observations.

## Figures

Twelve nodes of one thread on a shared machine, one reducer, and a sample of 8 million rows with 50,000 uneven keys. Each query keeps a sixth of the rows unless it says otherwise, and stops at the sample's end.
The builds took turns, and the figures are medians of three. CPU varies by about 20%. **Rows and intervals were identical in every case.**

| A count, and | MB between nodes: old; new | CPU seconds in all | On the reducer's node |
| --- | --- | --- | --- |
| A mean weight | 24.2; 3.5 | 0.85; 0.39 | 0.31; 0.15 |
| The same of all the rows, about 13 for each group and node | 46.1; 18.3 | 1.67; 1.13 | 0.50; 0.40 |
| A rate | 5.4; 2.0 | 0.56; 0.33 | 0.21; 0.13 |
| A mean of logarithms, which do not pack | 27.3; 9.9 | 0.85; 0.37 | 0.27; 0.15 |
| A mean weight, by a text key | 25.6; 5.5 | 1.07; 0.61 | 0.36; 0.21 |
| A sum of charges, by two keys with NULLs | 23.2; 3.8 | 0.87; 0.48 | 0.30; 0.17 |
| A deviation and a sum, which ran to the exact answer | 172; 105 | 5.2; 4.1 | 1.55; 1.01 |

**The bytes fell several times, but the reducer's CPU by half at best.** That node also plans, coordinates and maps.

The changes had no switches, so only the last was measured by itself, with always aggregating at the reducer. **It showed no gain here**: that node took 0.15 s before and after.

## Wrong guesses

- That the reducer's time would fall with its bytes. With the bytes at a seventh, it had fallen by only a third. Adding up each level's totals as doubles, and not exactly, took it from 0.21 s to 0.15.
- That the rest went to aggregating its sparse state again for each estimate, and for each level apart. Ending both changed nothing measurable, and no profile was taken afterwards.

## What is left

- A group with over a dozen rows in a lane still sends 30 bytes or so for each level. So do retired rows, after the sample.
- Percentiles, distinct counts, text arguments and queries in stages are never listed.
- The planner still forecasts a reducer for each 64 MiB of aggregated copies.
