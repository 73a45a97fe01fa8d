# 332. Large state's CPU: what a lasting table would gain

The goal is 0.6 of the best peer's CPU for three queries. [Entry 231](231-ranks-in-place-of-sorting.md) left one idea unbuilt: a hash table that lasts across a parcel's chunks.

## The first attempt: other ways to find the groups

Throwaway kernels on 24 real blocks, in ns a row, the best of five on a busy machine. A block has 30,000 customers or 65,000 shipments.

| | Customers | Shipments |
| --- | --- | --- |
| Ranks in a bitmap, as before | 4.0 | 4.2 |
| **The same, with the store in a loop of its own** | **3.5** | **3.8** |
| First a cache of 8,192 recent keys; of 32,768 | 4.1; 5.7 | 5.2; 5.1 |
| First a table of each key's last row | 4.7 | 5.8 |
| First a bitmap of the keys themselves | 3.8 | too wide |
| A lasting table, with a count, a sum and one ordering at the end | 27 | 44 |

The last row also does the work of the sums and of the mapper's merges, for which the engine's profile has about 6 ns more. It pays for fresh memory and has no prefetching, so it could be
bettered. But its table is sixteen times a core's own cache or more, and the shared cache was busy, as it is on any loaded node. Sorted runs are read in order. **It was not built.**

## The second attempt: the items of the profile

The profile is flat: ranks are 12%, and nothing else is over 5%. Each figure is a function's share of one query, before and after, so a few points are noise.

| Change | Share |
| --- | --- |
| A probe of 1,024 keys foresees many groups, and spares a failed try at hashing | `top_customers`: 3.2% to under 0.3% |
| [Sparse pages](330-sparse-pages.md) | its observations: 5% to 4% |
| Two lists are merged in three parts at once | `customers_by_depot`: 14% to 11% |
| The bitmap of pairs is read without branches | 16% to 10% |
| Sampled keys are counted in an array, not a tree | 3% to 0.7% |
| Exact float sums that fit are merged as 128-bit integers | a sum of weights by shipment: 25% to 21% |

## Beside the peers

30 million `compacted` rows, eight threads, and DuckDB on its own storage, in turn on a machine whose load was about 100 on 32 cores. CPU ns a row, as medians and ranges of five runs, or
three for the last five queries, which ran on a slightly earlier build. Every answer matched DuckDB's. The new build has others' changes too.

| | DuckDB | Old | New |
| --- | --- | --- | --- |
| `top_customers` | 47 (46 to 50) | 34 (28 to 38) | 36 (33 to 67) |
| `customers_by_depot` | 48 (47 to 50) | 29 (27 to 30) | 23 (23 to 27) |
| `transit_by_service` | 214 (210 to 219) | 78 (77 to 89) | 79 (75 to 138) |
| A top k by a text key | 145 (135 to 162) | 142 (137 to 151) | 137 (133 to 154) |
| By depot and customer | 63 (55 to 76) | 69 (62 to 75) | 62 (62 to 80) |
| By a key that is a third NULL | 93 (92 to 98) | 129 (120 to 204) | 118 (110 to 172) |
| The heaviest shipments | 88 (84 to 88) | 136 (129 to 153) | 124 (122 to 186) |
| Distinct times | 55 (50 to 66) | 42 (40 to 42) | 42 (40 to 43) |

**No gain on the three is clear of the noise.** An earlier pair of runs had `top_customers` fall from 36 to 31, and `customers_by_depot` rise from 22 to 26, once its estimates narrowed past the sample.
ClickHouse, the better peer, was not run, so the ratios of [230](230-what-early-answers-add.md#beside-the-peers) stand, and **`top_customers` still misses the goal**.

## The roofline

For `top_customers`, in ns a row: the scan takes 2, ranks 3.5, and two sums 1.5. A quarter of the rows then become groups, which are merged about twice at 12 ns, for 6. That is 13.
The engine takes 21 to 24 with `--blocking`, since a chunk's buffers are three times the second cache. Estimates add the rest: each evaluates every customer seen so far, and a job this short has no cut that changes under a quarter of them.

So 0.6 needs work that is not done at all. A top k by a count could skip the groups that a bound on each range of hashes rules out. That needs a second pass where the bound fails, and was not tried.
