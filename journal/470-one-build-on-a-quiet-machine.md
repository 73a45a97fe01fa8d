# One build on a quiet machine

The published figures were of four builds, and many came from a busy machine. So `4d997158` was measured on two virtual machines, A and then B, each with 32 AMD EPYC cores, no AVX-512, and 128 GiB.
There were about 45 minutes for runs, so the long benchmarks ran side by side, pinned to separate cores. They shared the disk and the memory's bandwidth.
The rush, the busy day and the interfaces each had the machine alone. No check found a wrong answer. Two runs were cut off before their checks. Misses are in bold.

| Side by side | Cores |
| --- | --- |
| On A | Three overloads, 8 each; `peers` on the scans and then the orders, 8 |
| On B | The soak, 14; one overload, 8; `usable-rows`, 6; `cost` and then both drains, 4 |

## The rush

A first rush on 300 million `compacted` rows. This build's benchmark drove all three builds by `--binary`, in turn, old first, and was made to print the exact answers' median too.
`267d509` has no samples, so a wrapper dropped `--sample off`. Cells list seeds 201, 202 and 203. Seed 977 had never been used.

| Seconds | A: `267d509` | A: this build | B: `0d75ffb4` | B: this build | B: seed 977 |
| --- | --- | --- | --- | --- | --- |
| First estimate, p99 | 0.92, 0.99, 0.83 | 0.47, 0.28, 0.50 | 0.27, 0.28, 0.44 | 0.26, 0.28, 0.33 | 0.26 |
| Usable, median | 6.54, 5.46, 6.36 | 0.46, 0.34, 0.48 | 0.25, 0.28, 0.38 | **0.28, 0.45, 0.41** | 0.31 |
| Usable, p99 | 16.8, 16.1, 13.9 | 1.98, 1.15, 1.06 | 2.09, 1.33, 1.72 | 1.85, 1.18, 1.31 | 1.05 |
| Exact, median | 15.8, 13.9, 13.9 | 2.19, 1.83, 2.16 | 2.33, 2.42, 2.56 | 2.34, 2.28, 2.25 | 2.28 |
| The last exact answer | 21.3, 20.8, 22.7 | 4.48, 4.40, 4.41 | 6.73, 6.56, 6.09 | 4.88, 4.92, 5.10 | 5.10 |
| The nodes' CPU | 677, 656, 718 | 134, 131, 131 | 200, 198, 188 | 146, 148, 150 | 150 |
| Their peak memory, GB | 8.3, 3.8, 5.6 | **8.9, 7.6, 9.5** | 16.2, 13.5, 15.5 | 9.4, 7.5, 9.0 | 9.9 |
| DuckDB, one after another | 20.2, 19.9, 20.1 | 20.0, 20.9, 20.0 | 22.4, 22.5, 24.0 | 20.9, 22.3, 23.7 | 23.6 |

Against `267d509`, the usable p99 is 8.5 to 14 times shorter, for a fifth of the CPU. Against `0d75ffb4` it is 11% to 24% shorter, which is less than the seeds differ,
and the CPU is 20% to 27% less. **The usable median is worse than `0d75ffb4`'s in all three pairs.** The cause was not traced.

On A the slowest query was a top-k each time, usable at 100%, 86% and 25%. In B's pairs, 94.7% to 97.4% of this build's intervals held. The other runs passed the gate, but their shares were not kept.

## Overload

Four nodes of 2 GiB on four cores, 60 million rows, 300 s, one run each. The capacity was taken as 17 jobs a second, from [410](410-refusing-by-cost.md). It was not measured again, and never for seed 977.
Waits are of accepted jobs, in seconds.

| | Goal | Twice, seed 201 | Twice, seed 977 | Four times, seed 201, on B |
| --- | --- | --- | --- | --- |
| Exact jobs in each minute, % of the calm rate | 80 | 144, 173, 165, 168, 148 | 151, 175, 182, 173, 173 | 84, 125, 130, 149, 168 |
| Usable: median; p90; p99 | p99 of 2, at twice | 0.11; 0.63; **6.73** | 0.10; 0.39; **4.10** | 0.22; 2.68; 20.9 |
| Its p99 in each minute | | **13.2**, 1.71, 0.70, 1.44, **2.10** | **5.98**, 0.76, 0.54, 0.95, 0.69 | 72.6, 1.29, 2.55, 1.42, 1.44 |
| Waited over 2 s; were queued meanwhile | | 148; 0 | 127; 0 | 492; 32 |
| Ten questions when idle: median; p90; p99 | | 0.06; 0.43; 0.60 | 0.08; 0.38; 0.50 | 0.06; 0.40; 0.61 |
| The same, 10 s after the load | As when idle | 0.04; 0.06; 0.33 | 0.05; 0.17; 0.22 | 0.08; 0.18; 0.82 |
| Lookups | | 0.05; 0.13; 1.41 | 0.05; 0.11; 1.80 | 0.09; 0.43; 9.55 |
| Exact answers | | 0.94; 24.7; 49.6 | 0.74; 16.4; 61.0 | 1.67; 74.1; 147 |
| Refused | | 1,844 of 10,212 | 1,750 of 10,334 | 13,646 of 20,345 |
| Of top-k and heavy jobs | | 850 of 1,224 | 836 of 1,255 | 2,251 of 2,481 |
| Heavy jobs finished | | 72 of 72 | 44 of 44 | 34 of 34 |
| The longest wait for a refresh | 10 | 6.1 | 6.5 | 6.4 |
| % of the time: opening; finishing; refreshes | | 63; 22; 3 | 54; 25; 4 | 62; 20; 8 |

The first minute makes the miss. Costly jobs are refused first, which flatters the rate of exact jobs.

**The first try at four times, on A, was cut off at 860 s with no figures.** Its last output was from a client's process that was starting, which suggests that the pool of clients was still open.
The second try took 517 s. It was made to report any job that outlived its patience by 40 s, and none did. The benchmark starts a thread for each of its 20,000 asks. On A, two other overloads
started 10,000 each, and B's limit on process ids was 32,768. So the clients may have run out of threads. That is a guess: the logs were not kept, and a job that hung is not ruled out.

## A busy day

300 million rows, seed 201, 20 s, one rush, 20 questions and four heavy jobs. One run each, on A. Cells have the median, p90, p99 and slowest, in seconds.

| | 80 analysts on 8 cores: 138 asks | 800 on 32: 613 asks |
| --- | --- | --- |
| A first estimate | 0.13; 0.40; 0.47; 0.48 | 0.07; 0.10; 0.15; 0.23 |
| A usable one. The goal for 800 is a p99 of 0.3. | 0.23; 1.44; 2.66; 3.29 | 0.09; 0.54; **0.99**; 1.40 |
| The exact answer | 2.69; 5.17; 6.43; 6.43 | 0.70; 2.67; 5.71; 6.14 |
| A heavy job | 30.7; 32.7; 32.7; 32.7 | 4.01; 8.77; 12.5; 12.5 |
| The longest refresh: an analyst's; a heavy job's | 2.81; 6.33 | 2.91; 5.47 |
| The slowest of 20 lookups. The goal is 2. | 0.09 | 0.30 |

## Beside DuckDB and ClickHouse

Seed 7, eight cores, one run of three tries for each table. All 1,831 answers were right.

| CPU over the best peer's | Goal | 150 million scans | In [341](341-codes-and-tiles.md) | 20 million orders | In 341 |
| --- | --- | --- | --- | --- | --- |
| 80 queries, warm | 0.4 | **0.53** | 0.36 | **0.76** | 0.83 |
| The same on 4 GiB | 0.25 | **0.31** | 0.23 | **0.44** | 0.43 |
| The same with no disk | | 0.26 | | 0.44 | |
| 80 queries, over `--blocking` | 1.15 | **1.30** | 1.56 | **1.25** | 1.27 |
| The main query, cold | 0.9 | **1.18** | 0.95 | **1.02** | 0.93 |
| The main query, warm | 0.25 | **0.47** | 0.34 | **0.89** | 0.92 |
| `top_customers` | 0.6 | **0.64** | 0.58 | | |
| `customers_by_depot` | 0.6 | **0.77** | 1.03 | | |
| `transit_by_service` | 0.6 | **0.78** | 0.80 | | |
| The cache's bytes a row | 18 | 14.8 | 14.8 | 15.1 | 14.4 |
| The main query after a large job, over warm | 1.2 | 0.86 | 0.66 | | |

**Every goal against the peers is missed, and most of the scans' ratios are worse than in 341.** That run had AVX-512, and this one had three overloads beside it. No older build took turns here, so a regression is not ruled out.

| CPU ns a row: median (worst) | Scans: main | 80 queries | `top_customers` | `customers_by_depot` | `transit_by_service` | Orders: main | 80 queries |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Firstlight, 20 GiB | 5.1 (9.5) | 248 (338) | 29 (33) | 30 (72) | 147 (385) | 8.0 (8.0) | 469 (470) |
| On 4 GiB; with no disk | | 542; 460 | | | | | 624; 631 |
| On 1 GiB | 41 (60) | | | | | 21 (26) | |
| DuckDB, Parquet | 35 (36) | 1,771 | 79 (79) | 104 (121) | 344 (585) | 20 (23) | 1,427 |
| DuckDB, native | 10.8 (12.4) | 466 | 52 (54) | 65 (66) | 263 (444) | 9.0 (9.2) | 616 |
| ClickHouse, Parquet | 38 (40) | 1,771 | 45 (46) | 41 (41) | 202 (203) | 38 (38) | 2,748 |
| ClickHouse, native | 25 (25) | 1,185 | 46 (46) | 39 (39) | 189 (194) | 24 (24) | 1,733 |

## The drain

12 million records on four cores. The first run of each warms it up, and is in brackets. Every window was right.

| Thousands of records for each CPU-second | Firstlight | Flink | The medians' ratio; the goal is 2 | In [452](452-what-a-drained-record-costs.md) |
| --- | --- | --- | --- | --- |
| Producers' timestamps | (280), 312, 365, 318 | (119), 166, 193, 186 | **1.71** | 1.85 |
| `LogAppendTime` | (532), 557, 487, 511 | (134), 218, 206, 261 | 2.34 | 2.24 |

## The soak

One run of 720 s, not 1,200. The nodes, the broker, the senders and the analysts shared 14 cores. All 714 windows and 14 audits were right, over 697 million scans.

| Until s | 76 | 147 | 217 | 293 | 366 | 436 | 508 | 576 | 649 | 720 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Thousand scans a second | 994 | **803** | **891** | **858** | **894** | **831** | **861** | 1,173 | 1,074 | 1,182 |
| Resident MiB | 4,274 | 8,182 | 8,547 | 8,147 | 8,567 | 8,525 | 8,789 | 9,385 | 9,405 | 9,418 |
| In use | 1,448 | 3,030 | 3,452 | 3,673 | 3,604 | 3,340 | 3,715 | 4,006 | 3,959 | 4,018 |
| The nodes' cores | 5.6 | 7.3 | 6.3 | 6.8 | 6.5 | 6.1 | 6.9 | 6.9 | 7.6 | 7.3 |
| Disk GB | 3.4 | 4.9 | 6.1 | 5.8 | 6.4 | 5.8 | 5.6 | 7.2 | 8.9 | 9.4 |

**Windows of 1 s had a median delay of 33 s and a p99 of 58 s, against a goal of 2.** Acknowledgements were as late, counted from when each batch was due, so the delay is a backlog of sending.
It began to shrink when two neighbours ended, at 517 and 534 s. So sharing the machine was probably a mistake for a benchmark that syncs every write, and this run does not settle the goal.
Memory was about level while the rate was, and rose with it, as a table with a retention should.

A usable estimate took a median of 0.27 s, a p99 of 7.8 s and at most 10.5 s. In a rush its median was 4.1 s. **Only 334 of 450 plans began with the sample**, and 990 of 2,040 first usable answers were the exact ones.
Of the intervals, 97.5% held.

## Rows until usable, and the interfaces

On 600 million rows, 100 questions of seed 1 needed a median of 1.2 million rows, a p90 of 18.8, a p99 of 40.0 and at most 44.8. The goal is 60, and [430](430-estimates-as-a-new-user.md) calculated 49.
The p99 of 100 is the second slowest, so it is rough.

[The interfaces](../docs/performance.md#the-interfaces) met both goals in their one run. A million rows reached pandas in 318 ms, against DuckDB's 312: 1.02 times, where 1.5 is allowed.
The slowest way to an estimate, the command, took 55 ms against HTTP's 39, where 20 more are allowed. This benchmark checks one column of each result.

## Not measured

- **The CPU for each row to a usable estimate.** `cost`, on 40 million rows and four cores, was cut off at 300 s with no figures. [422](422-the-data-path-against-its-goals.md) has the last ones, 21 to 27 ns against a goal of 15.
- A rebuild after a change of one line.
- Rows until usable at 2.4 billion.
- The soak alone, or for its whole 20 minutes.
- All that follows.

## Older figures that were not repeated

These are of earlier builds, on 32 cores whose load other work kept at 50 to 130.

### A table of 30 TB

One run of commit `a54b7bf1`: two nodes of two threads, and a mock S3 with 250,000 files of 64 blocks, with no sample. Its files differ only in their times, so a real table's index is larger.

| | |
| --- | --- |
| `table add` | 397 CPU-s, and 2.0 GB at its peak |
| A node's memory once it has loaded the index, which takes 0.7 s | 0.62 to 0.66 GB, of which 0.1 is an idle node's; up to 0.87 in other restarts |
| From a submit to `started`, for six queries | medians of 0.02 to 0.06 s; the slowest of 30 took 0.24 |
| One new file | 5.2 s, and 0.11 MB of index. No cached column is lost. The slowest lookup meanwhile took 0.19 s, against 0.08 before. |

With a sample, the CPU to a first estimate is 20 to 50 ms, whether 256 million rows are in 8,000 blocks or in 2 million.

`make bench NAME=large-table`

The same commit, once, on 250,000 local files of one block each:

| CPU-s | `table add` | A check that finds nothing | One new file, which takes 4.2 s | A node's peak, GB |
| --- | --- | --- | --- | --- |
| A folder | 16 | 2.7 | 4.1 | 0.57 |
| Delta Lake | 14 | 0.15 | 3.4 | 0.62 |
| Iceberg | 17 | 0.14 | 7.5 | 0.86 |

These logs have no columns' bounds, so real ones take longer to read. `make bench NAME=large-lakes`

### Joins and window functions

Two nodes and DuckDB 2.0.0 take turns on 12 cores and the same Parquet files. Each figure is a geometric mean of ours over DuckDB's, for exact answers.

| Suite | Time | CPU | The slowest query |
| --- | --- | --- | --- |
| TPC-H, scale 5 | 1.02 (0.97–1.03) | 0.85 (0.83–0.86) | 2.3–2.9 times |
| TPC-DS, scale 5 | 1.03 (1.03–1.07) | 0.80 (0.77–0.80) | 7–13 times. Four take over 4 times. |
| Six windows by shipment, on 30 million scans, measured once | 0.77 | 0.72 | 0.9 times |

`make bench NAME=suites ARGS="--suite tpcds"`
