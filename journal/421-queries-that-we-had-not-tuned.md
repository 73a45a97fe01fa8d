# 421. Queries that we had not tuned

The benchmarks' profiles were flat after [341](341-codes-and-tiles.md). So we timed eighteen other everyday aggregates, and three other top-k queries, beside DuckDB on its own storage.
**Ten cost more than DuckDB, the worst five times as much**, and most had one cause.

The setting is one node of four threads, 20 million orders and 40 million `compacted` scans, samples of 1/28, and early answers on. The machine's load was 160 to 280 on 32 cores, and it has
no counters of instructions. Figures are CPU seconds, and vary by about 15%. The builds took turns, and each figure is a median of three to nine. DuckDB's is the better of two, from another minute.
Every answer equalled the old build's.

## Each change

"Off" is the new build with only that change switched off, in the running node. The others had no switch, so their queries may gain from several.

| Change | Query | DuckDB | Old | New | Off |
| --- | --- | --- | --- | --- | --- |
| **A `CASE` of cheap branches is blended by masks** | `sum(CASE … THEN price ELSE 0 END)` | 0.15 | 0.56 | 0.18 | 0.58 |
| | three of `coalesce` | 0.61 | 0.56 | 0.19 | |
| `floor` by vectors, under the same switch; and no test for runs when hashing | by `floor(km / 5)` | 0.29 | 0.37 | 0.15 | 0.28 |
| **Several dictionaries, once for each combination** | by two texts concatenated | 0.77 | 0.89 | 0.06 | 1.00 |
| **Decimals of a narrow range as a dictionary** | the 80 queries on the orders | | 8.6 | 7.0 | 7.8 |
| | by `round(price)` | 0.18 | 0.61 | 0.15 | |
| Doubles are tested while packed | a ratio, where `km > 1` | 0.31 | 0.18 | 0.14 | 0.21 |
| Doubles are split into limbs a tile at a time | a deviation and a correlation | 0.45 | 0.75 | 0.53 | 0.68 |
| Extremes use the loop of the sums | three extremes | 0.39 | 0.35 | 0.18 | |
| A sketch keeps a bitmap of its registers, and sorts nothing | `approx_count_distinct` | 0.27 | 0.77 | 0.47 | |
| **Text keys are aligned by their words**, and copied once for each group | by shop, category and channel | 2.8 | 4.1 | 3.0 | |
| | by depot and customer | 2.0 | 2.9 | 2.2 | |
| A top k by a count estimates only the groups that could enter it | `top_customers` | 1.9 | 1.03 | 0.99 | 1.07 |
| Exact sums are encoded and rounded in fewer steps | the heaviest shipments | 2.7 | 4.2 | 3.7 | |
| Recent pairs are dropped before they are sorted | `customers_by_depot` | | 0.88 | 0.78 | 0.88 |
| A masked count visits the rarer side | the 80 queries on the orders | | 8.6 | 7.0 | 7.0 |
| **Parquet's NULLs are spread by a bitmap**; "off" is only for unpacking its codes by `pdep` | `late_by_shop`, with no cache | | 0.23 | 0.17 | 0.21 |

The heaviest shipments had two runs. **Three gains are not clear of the noise**:

- `top_customers` went from 1.26 to 1.06 in another series. Evaluating its groups fell from 12% of the profile to under 2%.
- Dropping recent pairs lost in another series, by 0.82 to 0.74.
- Masked counts fell from 4.6% of the profile to 2.4%, which the total does not show.

## Wrong guesses

- [341](341-codes-and-tiles.md) removed decimals as a dictionary, for want of a gain. Tried again, with a vectorised fill of NULLs' codes, it gained a tenth.
- That a merge of 128 runs is slow because its pieces are short. Windows three times as wide took `transit_by_service` from 2.9 to 2.5 in three runs. With up to four times, and eight runs, it was
  2.54 against 2.55. **It was removed.**
- That strings need a cache of recent keys, or a large hash table, before their alignment. Both only spared copies that need not be made at all, and both are gone.

## Still behind DuckDB

A top k by an exact sum of floats over millions of groups, sketches, and deviations cost 1.2 to 1.7 times as much. A median costs 1.3 times, and gained nothing. Nor did a product of two decimal columns,
which is about level: it expands both to sixteen bytes a row, for the whole chunk at once.
