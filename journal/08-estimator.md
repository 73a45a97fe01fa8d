# The estimator

**The problem.** The wait for a usable estimate is the number of blocks that it needs, times the cost of a block. So
intervals should be as narrow as the honesty gate allows: 90% must hold, and at most 1% may be wild (off by over three
half-widths), on data that we have not seen. `docs/estimates.md` describes the method that came out of this.

Below, a pair such as 96.1 / 0.0 is the percentage held and the percentage wild. *Blocks* is the median until usable.

## Options, tried in numpy

On per-block aggregates of the 600-million-row table (4,950 blocks) and of made-up logs (2,000 blocks), with 30 seeds,
or 60 for the tails. The first two rows give intervals from 4 blocks on.

| Option | Data | Blocks | First intervals | First usable |
| --- | --- | --- | --- | --- |
| Formula for random blocks | `late_by_depot` | 96 | 92.1 / 4.1 | 95.4 / 0.0 |
| Differences between neighbours | | 80 | 91.9 / 4.2 | 94.7 / 0.0 |
| The same, with 16 blocks first, floors and skew (kept) | | 96 | 97.5 / 0.0 | 96.2 / 0.0 |
| Formula for random blocks | strong drift | 768 | 99.9 / 0.0 | 100 / 0.0 |
| Neighbours (kept) | | 112 | 99.8 / 0.0 | 98.9 / 0.0 |
| Neighbours | the same; a quarter of the maps 10x ahead | 128 | 96.4 / 0.3 | **72.5 / 2.3** |
| Blended with the random formula, by raggedness (kept) | | 768 | 99.7 / 0.0 | 97.4 / 0.0 |
| No floors | rates from 0.001% to 1% | 16 | **66.9 / 30.8** | **75.1 / 20.6** |
| Room for 3.7 unseen rows (kept) | | 24 | 99.3 / 0.0 | 98.7 / 0.0 |
| Widened by the group's own skew | bursts | 160 | **83.2 / 1.5** | 96.3 / 0.0 |
| And by the column's typical skew (kept) | | 160 | 93.4 / 0.2 | 99.5 / 0.0 |
| One scale for the table | `late_by_region_day` | 1,900 | 99.3 / 0.0 | 95.5 / 0.0 |
| A scale for each day, from the index | | 128 | 96.2 / 0.3 | 96.2 / 0.1 |
| And days lend each other degrees of freedom (kept) | | 80 | 98.0 / 0.0 | 98.6 / 0.0 |
| Widened by skew | Pareto 1.2, five groups | never | **81.7 / 3.3** | **96.5 / 1.7** |
| Refused when the sample is skewed | | never | **72.7 / 7.3** | **96.5 / 1.7** |
| Widened by the index's maxima (kept) | | never | 97.7 / 0.0 | 100 / 0.0 |

## The code as it is

Real queries on the 600 million rows, through `Program`, scored by the workload's own rules, at cuts 8 to 32 blocks apart.

| Query | Seeds | Usable: median, worst | Settled: median | First intervals | First usable |
| --- | --- | --- | --- | --- | --- |
| `late_by_depot` | 40 | 96, 96 | 128 | 97.6 / 0.0 | 96.1 / 0.0 |
| with a quarter of the maps 10x ahead | 20 | 96, 96 | 128 | 97.3 / 0.0 | 96.4 / 0.0 |
| `late_by_region_day` | 40 | 80, 96 | 96 | 98.6 / 0.0 | 98.5 / 0.0 |
| with a quarter of the maps 10x ahead | 20 | 112, 160 | 160 | 98.5 / 0.0 | 98.0 / 0.0 |
| `storm_week` | 40 | 32, 112 | 40 | 96.4 / 0.0 | 96.0 / 0.0 |
| `top_customers` | 20 | 32, 32 | 56 | 98.4 / 0.0 | 97.8 / 0.0 |

`storm_week` was settled before it was usable for good in 3 of 40 runs, and the others never. A whole `reduce` of
`late_by_depot` at 100 blocks took a median of 2.6 ms, on a machine that was shared and overloaded.

`estimate/tests/gate.rs` first held 47 awkward cases to the gate. Over its 200 seeds, the worst first intervals
held 95.7% of the time and the worst first usable ones 95.2%; the most that were wild was 0.8%. Two cases failed at first, both
stopped by `--until-error` on a Pareto tail with no bounds in the index. `20-random-queries.md` has the fix.

## Incidents

Two tests through the real binary failed the gate, because their first 16 to 29 blocks held no unusual one. Float bounds
that may leave out a NaN had been dropped from the index; it now keeps them for estimates. That was not enough: a peak
stands for one value, and in an incident every row of a block is odd. `estimate/incidents.rs` finds such blocks.

| Case, 40 seeds | Answer | Before | After |
| --- | --- | --- | --- |
| 5% of blocks fourfold | first intervals | **84.9 / 8** | 98.9 / 0.0 |
| | stopped | **1.28% wild** | 98.4 / 0.0 |
| 15% of blocks shifted | worst of the three | **1.77% wild** | 96.2 / 0.0 |

The first of them then failed at its first *usable* answer (88.6 held), which comes after half the table. Neighbours
are alike within a run of odd blocks, but by then the error is that of the blocks left, which lie far apart. In numpy,
with runs of five and 90% read, 74% of intervals held, and 98% once blocks `1 / unread²` apart were compared too.
The test then held 92.3%, and 97.9% with what runs add counted twice: all groups share that error, so 40 runs are 40 trials.

## Varied queries

175 queries from `bench/questions.py` on the 600 million rows, with four seeds each, through `Program`, at the engine's
rounds. In two seeds of the four, a quarter of the maps ran 1.4 times slower. Blocks are given as mean, worst. Between
the two columns, scans also came to follow their table's order, so the samples differ.

| Grouped by | Runs | Usable, before | Usable, after | Settled, before | Settled, after |
| --- | --- | --- | --- | --- | --- |
| day | 36 | 96, 512 | 47, 128 | 169, 1,024 | 54, 128 |
| day, service | 36 | 145, 725 | 34, 91 | 151, 725 | 42, 91 |
| region, day | 36 | 50, 256 | 28, 64 | 65, 512 | 38, 64 |
| hour of the day | 36 | 118, 256 | 91, 256 | 141, 256 | 100, 256 |
| top scanners | 36 | 248, 512 | 177, 363 | 383, 1,024 | 279, 725 |
| depot | 180 | 107, 725 | 110, 725 | 127, 725 | 127, 725 |
| all, with the groupings not listed | 700 | 77, 725 | 63, 725 | 102, 1,024 | 82, 725 |

Runs that were settled while unusable fell from 6 to none, and those that relapsed from 4 to none. First usable
intervals went from 97.7 / 0.0 to 98.0 / 0.0.

- Days waited for a sliver at the end of the time filter. Each stratum's first blocks are now read first, and a stratum
  that has been read whole is exact. A block that straddles midnight is distrusted only as far as its pace is unsteady.
- The top scanners are a hundred equal groups, whose room for luck was on both sides. It is now below alone.
- Depots are near what their rows allow. In the worst, a depot that counts has about three qualifying rows in a block
  and needs 1,500 of them.
- One query is still wild in one cell of 16 at 16 blocks, in three seeds: the storm covers about a twentieth of its
  span, falls between the blocks, and leaves no mark in a numeric column's bounds.

## What failed, and wrong guesses

- **Refusing skewed samples makes honesty worse.** A sample that holds a huge value has a wide interval, which holds.
  The tame-looking samples are the ones that miss, and a refusal leaves only those. Heavy tails needed evidence from
  outside the sample, and the index had it.
- **Stopping at the first narrow interval picks lucky samples.** On very uneven blocks, stopped answers held 79% of the
  time at first, and 89% once unread large blocks were allowed for. They passed only when the degrees of freedom were
  capped by the blocks' weights as well as by their values.
- An interval that reached exactly as far as one huge unread value held 87.5%: the usual error comes on top of it.
- I expected the drifting log of the tests to be usable by 96 blocks, and it takes 128. The order is a wheel, so the jump
  from the log's end to its start counts as a difference between neighbours.
- I thought the ends of a column's bounds could be judged alike. Blocks of zeros then went unnoticed (78% held), for the
  test that a heavy tail must pass is too lax for a maximum that falls. Nor is a block's span twice its mean when values
  have a thin tail: a shift of exponential values held 87% until a risen minimum was counted at its full size.
- A ratio over two blocks seemed exact, since one call explains the other perfectly. Each call now costs a block.
- I planned a million observations a job, and at least 64 observed blocks. A quarter of that, and 32, give the figures
  above, with less to shuffle and merge.
- Not tried: weighting a ragged cut's blocks by stretch of the log. It could win back the blocks that the blend loses on
  a strong drift, but only for the observed blocks. On `late_by_depot` there is nothing to win.
