# The rush again, on a quiet machine

The published rush was of `b4bb69cd` (old). It took turns with `cce207b4` (new), three times, on 32 AMD EPYC cores without AVX-512 that ran nothing else.

**Exact answers come sooner and cost less. The wait for a usable estimate shows no clear gain, and its p99 misses 1.5 s in two runs of three.**
These are the gains of all the changes between the two builds: none was measured alone.

The method is that of [201](201-format-5-on-a-quiet-machine.md): a first rush on the same 300 million `compacted` rows, of seed 201, with `rush` taking
202, 203 and 204 and made to print more percentiles. Here each build was driven by its own commit's benchmark. Cells list the runs in order.
No answer was wrong, and 94.7% to 96.7% of the intervals held the truth.

| Seconds | Old | New | |
| --- | --- | --- | --- |
| First estimate, median | 0.33, 0.37, 0.37 | 0.44, 0.38, 0.38 | **Worse in all three** |
| First estimate, p99 | 0.77, 0.80, 1.23 | 0.51, 0.50, 0.45 | Better |
| Usable, median | 0.45, 0.44, 0.54 | 0.54, 0.47, 0.53 | **Worse in two** |
| Usable, p90 | 1.07, 0.93, 1.21 | 1.30, 0.72, 1.35 | **Worse in two** |
| Usable, p99 | 1.43, 1.52, 3.04 | 1.63, 1.21, 1.66 | **Worse in one, and at the median of the runs**; the worst run is better |
| Exact, median | 2.89, 2.80, 2.63 | 2.51, 2.41, 2.27 | Better |
| Exact, p99 | 6.52, 6.28, 6.82 | 5.87, 5.09, 5.93 | Better, by 10% to 19% |
| The nodes' CPU | 199, 184, 206 | 177, 150, 179 | Better, by 11% to 18% |
| Their peak memory, GB | 7.8, 8.9, 11.2 | 8.2, 8.6, 11.0 | The same |
| DuckDB, one after another | 21.0, 22.1, 19.8 | 20.8, 21.1, 19.6 | |
| The whole benchmark, with its setup | 45, 46, 44 | 54, 54, 53 | **Longer** |

The setup waits in `table wait`, which now waits for the samples of ids too. That probably explains the last row, but it was not timed apart.

This machine was faster than 201's: there the same old build had a usable p99 of 1.67, 1.68 and 3.89 s, and DuckDB took 23 to 25 s.
So compare the columns here, and not the new column with 201.

Twice the capacity was not measured again, for lack of time. Its published figures are still the old build's.
