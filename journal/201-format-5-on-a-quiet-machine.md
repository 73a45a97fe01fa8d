# Format 5 on a quiet machine

The new scheduler, cache, sample and large state were each measured on a busy machine, where waits meant little. Here the build
before them, `0d75ffb4` (old), took turns with `b4bb69cd` (new), three times, on 32 AMD EPYC cores that ran nothing else.

**Overload is much better, and large state is cheaper. The wait for a usable estimate in a first rush is no better, and in places
worse. The goal of half the best peer's CPU is missed.** These are the changes' gains together: none was measured alone.

[Performance](../docs/performance.md) has the method. Both builds were driven by the new commit's benchmarks, on the same files.
The data's seed was 201, as was `saturation`'s in every run. `rush` and `peers` took 202, 203 and 204. `rush` was made to print
more percentiles, and `peers` to allow a missing metric of the cache's size. Cells list the runs in order. No finished run had a
wrong answer or failed the honesty gate. Later changes to the choice of a sample's levels (`9b8f1827`, `b3467ed4`) are not measured.

## A first rush, on 300 million rows

| Seconds | Old | New | |
| --- | --- | --- | --- |
| First estimate, p99 | 0.36, 0.54, 0.50 | 1.00, 1.07, 0.75 | **Worse in all three** |
| Usable, median | 0.31, 0.48, 0.49 | 0.53, 0.67, 0.44 | **Worse in two** |
| Usable, p90 | 1.16, 1.16, 1.44 | 1.12, 0.92, 1.19 | Better in each pair; the ranges overlap |
| Usable, p99 | 1.65, 1.74, 2.02 | 1.67, 1.68, 3.89 | **Worse in one; all miss 1.5 s** |
| Exact, median | 3.41, 2.71, 2.44 | 2.95, 2.78, 3.20 | Within the old range |
| Exact, p99 | 7.71, 7.92, 9.34 | 6.98, 7.16, 8.38 | A tenth less in each pair; the ranges overlap |
| The nodes' CPU | 236, 233, 274 | 213, 214, 250 | Likewise |
| Their peak memory, GB | 13.5, 15.5, 16.8 | 8.1, 9.4, 11.0 | Better |
| DuckDB, one after another | 23.2, 26.1, 25.8 | 23.3, 24.4, 24.6 | |

The old build's slowest query was usable only once exact, in all three runs. The new one's was usable at 25% read in two, and
only once exact in the run of 3.89 s. The default sample grew from 1/9 to 1/4, and a first rush has to decode it. That may be why
first estimates are later, but nothing was profiled.

## Twice the capacity, on four cores and 60 million rows

Capacity, measured once for each, was 5.8 jobs a second for the old build and 8.7 for the new. Both were offered 17.4 a second for 24 s,
which is three times the old build's. Neither refused any of the 457 jobs, and no refresh took over 10 s. *Never* means not by the run's
end, 15 s after the load.

| | Old | New |
| --- | --- | --- |
| Usable, median, s | 0.48, 0.62 | 0.10, 0.11, 0.15 |
| Usable, p90 | 14.3, 14.8 | 0.92, 0.79, 0.86 |
| Usable, p99 | never, never | **11.5, 16.4, 17.9** |
| Lookups, median | 38.1, 16.6 | 0.26, 0.21, 0.22 |
| Lookups, p99 | never, never | 20.8, 20.5, 20.6 |
| Exact, median | never, never | 1.74, 1.80, 2.12 |
| Exact, p99 | never, never | 23.3, 24.5, 25.6 |
| Exact jobs finished during the load | 23, 21 | 87, 85, 84 |
| Heavy jobs finished, of 16 | 1, 0 | 16, 16, 16 |
| The slowest of ten questions, 10 s later, s | never, never | 0.64, 0.61, 0.47 |

The old build's third run is lost: it was stopped at a time limit of 92 s, before it printed figures or checks. The others took 90 and 87 s, so the
limit was too tight, and this shows no hang.

## CPU over the best peer's, on 30 million rows

| | Old | New | Goal | |
| --- | --- | --- | --- | --- |
| 80 queries, warm | 0.90, 0.97, 1.01 | 0.84, 0.72, 0.88 | 0.4 | **Missed** |
| `late_by_depot`, warm | 0.75, 0.62, 0.74 | 0.51, 0.50, 0.57 | 0.25 | **Missed** |
| `top_customers` | 2.20, 2.35, 2.43 | 1.38, 1.42, 1.32 | 0.6 | **Missed** |
| `customers_by_depot` | 0.94, 0.93, 0.94 | 0.63, 0.63, 0.69 | 0.6 | **Missed** |
| `transit_by_service` | 1.18, 1.20, 1.29 | 0.80, 0.76, 0.87 | 0.6 | **Missed** |
| 80 queries, on 4 GiB | 0.30, 0.29, 0.33 | 0.32, 0.26, 0.31 | 0.25 | **Missed**, with no gain |
| `late_by_depot` on 1 GiB, first read | 1.48, 1.47, 1.41 | 1.28, 1.21, 1.05 | 0.9 | **Missed** |
| The same, later reads | 1.43, 1.42, 1.48 | 0.92, 0.77, 0.81 | 0.9 | Met in two |

The last three rows are against the peers on Parquet. Their goals were set for 150 million rows. A fifth of that cramps the small nodes far less,
so these rows flatter both builds. The host had other tenants: on the same 80 queries, native DuckDB took 799 ns a row in one turn and 663 in the next.

## What is left

- Profile a first rush's first estimates, and the query that waited 3.89 s.
- Under overload, the slowest hundredth of those who stop early still wait 11 s or more.
- Later rushes on a warm cluster, minutes of overload, and `peers` at its full size were not measured.
