# The rush and twice the capacity, against the release

The published figures were of two older commits. The release, `a54b7bf1` (old), took turns with `aaa63125` (new), old first, on 32 AMD EPYC cores that ran nothing else.

**The rush's exact answers come sooner and cost a fifth less. At twice the capacity the new build refuses 8% to 9% of the submits, where the old refused none,
and its p99 for a usable estimate still misses the goal of 2 s.** These are the effects of all the changes between the builds: none was measured alone.

The new commit's benchmarks drove both builds, by `--binary`, on the same `compacted` files of seed 201. Cells list the runs in order.
No answer was wrong, and 94.8% to 97.4% of the intervals held the truth.

## The rush

A first rush on 300 million rows, with seeds 201, 202 and 203. `rush` was made to print the exact answers' percentiles too.

| Seconds | Old | New | |
| --- | --- | --- | --- |
| First estimate, p99 | 0.57, 0.40, 0.51 | 0.48, 0.31, 0.39 | Better |
| Usable, median | 0.59, 0.53, 0.50 | 0.48, 0.47, 0.47 | Better |
| Usable, p99 | 3.05, 1.49, 1.46 | 2.63, 1.42, 1.06 | Better in each pair, but by less than the seeds differ |
| Exact, median | 3.07, 2.54, 2.56 | 2.58, 2.24, 2.50 | Likewise |
| Exact, p99 | 6.64, 5.91, 5.87 | 5.48, 4.69, 4.83 | Better, by 17% to 21% |
| The nodes' CPU | 196, 178, 178 | 160, 139, 144 | Better, by 18% to 22% |
| Their peak memory, GB | 9.4, 8.0, 9.0 | 10.2, 7.5, 9.0 | **Worse in one** |
| DuckDB, one after another | 24.3, 22.2, 23.5 | 23.0, 22.6, 23.5 | |

The worst usable p99, 2.63 s, is above the 1.66 of [233](233-the-rush-again.md). It is of seed 201, which 233 did not ask, and on which the old build is slow too.
The slow query was not identified.

## Twice the capacity

Four nodes of 2 GiB on four cores, 60 million rows, seed 201. The old build's capacity was measured once, at 12.1 jobs a second, and both were offered twice that for 24 s.
The new build's own capacity was not measured. It is probably higher, so this load is probably less than twice it. There was time for two runs of each, not three.

| | Old | New | |
| --- | --- | --- | --- |
| Refused, of 615 | 0, 0 | 49, 54 | **Worse** |
| Usable, median, s | 0.20, 0.19 | 0.14, 0.16 | |
| Usable, p90 | 9.12, 8.74 | 2.28, 3.00 | |
| Usable, p99 | 14.19, 14.00 | 5.36, 7.97 | **Misses 2 s** |
| Lookup, median | 0.10, 0.10 | 0.09, 0.10 | |
| Lookup, p90 | 0.55, 0.33 | 0.35, 0.29 | |
| Lookup, p99 | 0.63, 0.66 | 0.75, 0.61 | **Worse in one** |
| Exact, median | 5.49, 4.16 | 1.67, 1.72 | |
| Exact, p90 | 26.58, 25.70 | 18.61, 18.06 | |
| Exact, p99 | unfinished, 31.65 | 24.15, 25.91 | |
| The longest wait for a refresh | 5.9, 5.4 | 6.1, 6.2 | **Worse in both** |
| The slowest new question, 10 s later | 0.43, 0.45 | 0.30, 0.34 | |
| Exact jobs finished, % of the old build's calm rate | 131, 125 | 160, 149 | Better |
| Heavy jobs finished, of those accepted | 16 of 19, 18 of 19 | 18 of 18, 17 of 17 | |

Waits are of accepted jobs only, and a refused job is not sent again. So some of the shortening comes from the refusals, and these runs cannot say how much.

An overload of minutes was not measured here.
