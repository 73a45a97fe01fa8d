# 261. Skipping blocks through subqueries, joins and functions of time

**The problem.** "The last seven days" by `(SELECT max(scan_time) FROM scans)` cost over a hundred times what a literal does. The subquery's
table was too large to read on every node, so the query ran in stages, and its maps stored every row before any filter applied.

Late rate by depot for the last 7 of 30 days, over 24 million generated scans with a sample, on two nodes of two threads. Each cell is three
warm runs. The new build's planner, node and server were only lightly optimised, and the machine's load was 45 for the old and 85 for the new, so
compare each with its own literal. Groups and counts were checked against DuckDB.

| The days are chosen by | CPU-s before | CPU-s after | ms to a usable answer, before | After |
| --- | --- | --- | --- | --- |
| a literal | 0.09, 0.08, 0.09 | 0.12, 0.12, 0.11 | 49, 44, 92 | 59, 69, 50 |
| the subquery | 10.4, 10.2, 10.3 | 0.11, 0.11, 0.17 | 3,268, 3,663, 2,742 | 53, 50, 75 |
| a join to the same total | 2.1, 2.1, 2.5 | 0.11, 0.13, 0.12 | 604, 1,161, 636 | 65, 62, 57 |
| a filtered calendar, on `scan_time::DATE` | 0.21, 0.24, 0.22 | 0.25, 0.19, 0.18 | 78, 185, 72 | 107, 87, 73 |
| `date_diff('day', ...) < 7` | 0.25, 0.25, 0.23 | 0.15, 0.13, 0.11 | 92, 135, 75 | 64, 61, 56 |

Each row is served by a different one of the changes. The calendar gains little here: it reads a quarter of the blocks, but the cast and the join
still run on each of their rows. Its gain grows with the table's history, which was not measured.

## Getting the value

The other options were weighed by reading.

| Option | Against |
| --- | --- |
| Take `max` from the statistics | A bound need not occur: strings are truncated, rows may be deleted, and a filter may exclude it. |
| Run the subquery as a job of its own first | It reads the whole column, and the first estimate waits for that. |
| Let each node evaluate it when it loads the plan | The plan's blocks, coverage and sample are fixed by then. |
| **Branch and bound in the planner, and store the value in the plan** | The submit waits for one block. |

The value goes in after the optimiser, so a query's digest and edition do not change, and nodes need no data to derive the same plan. The
cost is that nothing is optimised again, so `constants` folds and moves the few conditions itself. If the search gives up, the query runs as before.

Those reads at first held up a submit for as long as the store was away, which `test_a_join_outlives_a_long_outage_of_the_store` caught. After 5 s, a further attempt now
plans without them. The 0.5 s after which the planning sample is skipped would be too soon: a cold block of S3 can take that long.

## A dimension's keys

They become a real filter, so that samples, stages, mappers and receipts need know nothing of them. A filter costs something for each row, so it
stays only if it removes a tenth of the rows to be read. The dimension is not even read unless two blocks of the key are disjoint: the main job's
join to `depots` pays one pass over one column's statistics.

## Functions of time

A chain of functions that keep order is treated as a further column, whose bounds are the functions of the real column's.

- **Adding a month does not keep order.** 30 January at 23:00 and 31 January at 01:00 become 28 February at 23:00 and at 01:00.
- Nor does a local time, so it gets 16 hours on each side rather than a look at the zone's changes. One local day then reads up to five.
- `month` and `hour` keep order in a block that spans under half their cycle, if the ends are in order.
- `date_diff` at first skipped nothing: its cast to an integer hides a call of `round_to_even`. Functions are known by name, so a renamed one silently
  stops skipping. `tests/sql/test_skipping.py` counts the blocks for that reason.

The fuzzer's `--skips` has these forms, with constants at the ends of months and years.

**Left to do.** `ORDER BY t DESC LIMIT 1` as a subquery; keys of a dimension with a `LIMIT` or a window; several ranges for over 20 keys.
