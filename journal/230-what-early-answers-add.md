# 230. What early answers add to a scan, and the scan's kernels

A rush took 1.5 to 1.86 times the CPU of `--blocking`, and 0.84 of the best peer's. The goals are 1.15 and 0.4. **Both are still missed.**

## The setting

40 million `compacted` rows from the cache, on one node of four threads, on a shared AMD EPYC whose load was 40 to 110 on 32 cores. The *small*
rush is the 72 of 80 questions that are not top-k queries, with the default sample of 1/4. Figures are CPU seconds, whose noise is about 10%.

The first profile of it had no function above 6%, but one clear cause. Retired rows were unpacked, filtered and grouped a second time, and unpacking
every tile again to pick an eighth of its rows costs as much as picking them all. That second read alone was 20%, and 24% of `late_by_depot`.
Hashing ranks, which was suspected, was under 1%, since the masks are cached.

## Each change by itself

Each was switched off in one running node, in turn. Medians of 5 and 21 runs, with the ranges of the first:

| Switched off | Small rush: 7.5 (6.5 to 7.9) | `late_by_depot`: 0.173 |
| --- | --- | --- |
| **Retiring in one pass.** The rows are marked, and split off once the groups are known. | 8.7 (8.3 to 9.2) | 0.219 |
| **Wide vectors, chosen at run time**, for unpacking, testing and compressing by a mask | 9.2 (9.0 to 10.5) | 0.235 |
| Only AVX-512, leaving AVX2 | 8.2 (7.9 to 10.1) | 0.216 |
| Only our own unpacking, in place of that of `fastlanes`, which is compiled for SSE2 | 7.8 (7.4 to 9.3) | 0.191 |
| **Eight lanes** of totals for each of a few groups | 8.1 (7.8 to 9.7) | 0.187 |
| Prefetching two tiles ahead; since removed | not measured | 0.172 |
| A kernel of our own for comparing two times; since removed | not measured | 0.174 |

Old and new builds in turn: the small rush went from 11.2 to 7.4, and with `--blocking` from 7.7 to 5.2. `late_by_depot` went from 6.8 ns a row to
3.9, and with `--blocking` from 4.6 to 3.1. The rush on `bench/orders.py` went from 13.0 to 10.1. Routing NULLs by a blend came after these, and was not timed alone.

## Wrong guesses

- [That this processor does not stall on runs of one key](150-the-cost-of-a-usable-estimate.md). That holds only for a scalar integer in an unbroken
  run. Alone, in ns a row, with one total for each group and with eight:

  | Keys | Integers | Exact floats | Moments |
  | --- | --- | --- | --- |
  | In runs | 0.61; 0.52 | 3.47; 0.95 | 3.31; 0.80 |
  | In runs, with a random quarter routed away | 1.48; 0.50 | 2.65; 1.02 | 2.49; 0.79 |
  | Three, at random | 1.23; 0.52 | 2.13; 0.98 | 2.07; 0.74 |
  | 500, skewed | 0.61; 0.55 | 1.27; 1.12 | 1.02; 0.91 |

  Marking retired rows made the second case the usual one, and the sums grew from 4% of the profile to 11% until they had lanes.
- That unpacking waited for memory. Prefetching changed nothing, and wider instructions did.
- That four threads would foretell sixteen. See below.

## Against `--blocking`

The small rush is now 1.42 times `--blocking`, where it was 1.45 in the same pair of runs: the kernels sped both up. `late_by_depot` went from 1.48 to 1.27.
With a sample of 1/28, all 80 took 1.34 and 1.41 times.

A sampled row is aggregated with its moments, passes through its own block's kernels, and is aggregated with its moments again. So a job that takes
a share *f* costs at least 1 + 2*f*, before any refresh. A table this small gives up to a quarter, and 1.15 needs *f* below 1/14. At 1/28, the profile has 5% in retiring, 10% in evaluating
and 13% in merging, most of it for the eight top-k queries. A second attempt, at [those merges](231-ranks-in-place-of-sorting.md), gained too little.

## To a usable estimate

`bench/cost.py` on one node of four cores, with 20 million orders. The builds took turns, and all 1,920 jobs were right and passed the honesty gate. CPU ns for each row that an answer rests on:

| | Old | New | |
| --- | --- | --- | --- |
| To usable, reference | 23, 28, 29 | 21, 23, 20 | **The goal of 15 is missed** |
| To usable, orders | 40, 32, 31 | 34, 27, 28 | **Likewise** |
| To exact, reference | 13.7, 13.4, 14.9 | 9.3, 8.0, 12.2 | |
| To exact, orders | 18.0, 18.2, 12.5 | 12.6, 12.1, 10.0 | |

An estimate rests on only a million rows or so, and takes about 27 ms, so a query's fixed costs weigh heavily. In a profile of 80 queries with `--until-error`, of which some ran to
their end, mapping was 45%, evaluating 17%, merging 14%, the metadata 4% and planning 5%. The kernels alone cannot reach 15.

## Beside the peers

`peers` on 30 million rows, with 16 threads on a quiet machine, as in [201](201-format-5-on-a-quiet-machine.md), whose figures are the old ones here. The two builds did not
take turns. The new one is `d3291e4a`, with [231](231-ranks-in-place-of-sorting.md) and [232](232-the-allocators-misses.md). All 455 answers of each run were right.

| CPU over the best peer's | Old | New | Goal | |
| --- | --- | --- | --- | --- |
| 80 queries, warm | 0.84, 0.72, 0.88 | 0.85, 0.69, 0.79 | 0.4 | **Missed, with no clear gain** |
| `late_by_depot`, warm | 0.51, 0.50, 0.57 | 0.55, 0.64, 0.57 | 0.25 | **Missed, and no better** |
| `top_customers` | 1.38, 1.42, 1.32 | 0.91, 1.03, 1.04 | 0.6 | **Missed** |
| `transit_by_service` | 0.80, 0.76, 0.87 | 0.58, 0.73, 0.61 | 0.6 | Met in one |
| `customers_by_depot` | 0.63, 0.63, 0.69 | 0.64, 0.59, 0.58 | 0.6 | Met in two |
| 80 queries, on 4 GiB | 0.32, 0.26, 0.31 | 0.26, 0.25, 0.29 | 0.25 | Met in one |
| `late_by_depot` on 1 GiB, first read | 1.28, 1.21, 1.05 | 1.04, 1.11, 0.97 | 0.9 | **Missed** |
| The same, later reads | 0.92, 0.77, 0.81 | 0.61, 0.64, 0.61 | 0.9 | Met |

Our own CPU fell from 562 ns a row to 484 for the 80, and from 7.7 to 7.0 for `late_by_depot`, which is far less than on four threads. The peers were faster too, on this host.
A fresh node of 16 threads, on eight cores of the shared machine, shows where some of the gain goes:

- The benchmark's rush is the node's first, and 14% of it is the kernel clearing fresh memory.
- Allocating inodes for the embedded metadata is 8% of the rush, and 5 to 7% of `late_by_depot`.
- `late_by_depot` takes 5.0 ns a row there, against 4.0 on four threads. A fifth of it is in the kernel, partly in waking threads. Each thread maps only some 20 chunks.

The 0.34 that `late_by_depot` once had was on 150 million rows and six threads. In this setting that same build had 0.62 to 0.75, so it had not regressed.

## What is left

- The roofline is 2.3 ns a row for `late_by_depot`, and about 3 for each row that the rush scans. On four threads we are at 3.9 and about 6.
- Each chunk opens its file, although every column is cached: 3%. Functions of times, such as `date_trunc`, run on every row: 3%.
- Scans that miss both caches still [share nothing](151-the-packed-cache.md#sharing-scans). That was not attempted.
