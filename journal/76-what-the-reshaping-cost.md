# 76. What the fixes and the reshaping cost

The code was reshaped on the condition that the rush got no slower, and in the hope that builds would get faster.

## The rush got slower

600 million rows in time order, four nodes on 32 quiet cores, and four runs of each build in turn. The later build has the
fixes of entries 59 to 69 and the new layout, but no sample. Seconds, as the median and range:

| | `03708d3` | `d6e5091` |
| --- | --- | --- |
| Wait for a usable estimate, median | 0.59 (0.48 to 0.70) | 0.76 (0.66 to 0.80) |
| The same, p99 | 1.58 (1.44 to 1.72) | 1.86 (1.75 to 1.95) |
| The last exact answer | 10.1 (10.0 to 10.9) | 10.4 (10.2 to 11.0) |

To tell the fixes from the reshaping, three builds took turns on each of four machines of eight cores, with 150 million
rows and two nodes. That is twelve runs of each, all checked against DuckDB. Each machine had its own queries, which
explains much of the ranges.

| | Before, `03708d3` | After the fixes, `ab92b3b` | After the reshaping, `706308b` with `--sample off` |
| --- | --- | --- | --- |
| Median wait | 1.03 (0.79 to 1.70) | 1.19 (0.92 to 1.57) | 1.18 (0.99 to 1.76) |
| p99 wait | 2.58 (2.09 to 4.01) | 2.93 (1.96 to 3.66) | 3.11 (2.40 to 3.83) |
| Processor seconds | 54 (45 to 85) | 56 (42 to 72) | 60 (48 to 70) |

So most of the loss came with the fixes. The likely cause is [the take-all stratum](59-the-take-all-stratum.md), since an
interval now waits for up to 32 more blocks; no profile has confirmed that. The last column's p99 is well inside its
neighbour's range, but its mean was higher on all four machines, by 1% to 11%.

That column also has the first work on samples, so the reshaping was then timed alone, on the large machine and data: three
runs each, in turn. The p99 was 2.73, 1.87 and 1.89 s at `ab92b3b`, and 1.78, 1.89 and 1.95 s at `d6e5091`. The first of
these had no warm-up. The reshaping itself costs nothing that three runs can show.

## A sample halves the median, and leaves the p99

The same four machines and data, eight runs of `706308b` each way:

| | `--sample off` | With the default sample, one row in eight |
| --- | --- | --- |
| The first answer, p99 | 1.23 (0.82 to 2.08) | 0.45 (0.32 to 0.61) |
| Median wait for a usable estimate | 1.15 (1.04 to 1.98) | 0.57 (0.53 to 0.84) |
| p99 wait | 2.85 (2.22 to 4.41) | 2.89 (1.94 to 4.77) |
| The last exact answer | 7.3 (6.0 to 11.3) | 8.9 (6.5 to 13.2) |

I had expected the p99 to fall too. The slowest queries have selective filters and hundreds of groups, so they need a third
or more of this table, far more than the sample holds. They get there later than before, because jobs with a sample cost
about a fifth more in all. That cost has not been profiled. One suspect is that every row of the table's own blocks is
hashed before the filter is applied, rather than only the rows that pass.

## Builds got no faster

Each was timed once, on 32 cores.

| | `03708d3` | `d6e5091` |
| --- | --- | --- |
| A clean build | 302 s; 101 processor-minutes | 319 s; 98 processor-minutes |
| After a one-line change to the estimator | 126 s | 141 s |
| After one to the HTTP server | 47 s | 69 s |
| The binary | 252 MB | 270 MB |

Two hopes were wrong. Compiling DataFusion's unused readers without optimisation saved next to nothing. Smaller crates did
not shorten a rebuild either, probably because they form a chain, and everything above a change is compiled again.
