# 960. Where the new features meet

A tester who wrote none of the code ran the build of `0bbefb63` for five minutes, on six busy cores. **No wrong answer or lost data was found.** The scripts were not kept.

## What held

| Area | Tried | Outcome |
| --- | --- | --- |
| Window totals | 36 queries of 4.3 million rows, 31 of them rewritten: NULL keys, `FILTER`, decimals, NaN, empty input, and filters, joins and subqueries above | 34 equalled DuckDB's. Two sums overflowed 64 bits, and failed with that error. A bad CSV record counted once, though read twice. |
| Range joins, `ASOF`, top rows, selective filters, moving percentiles, large dictionaries, `LIKE` by a column | 1,074 queries, most of them random: every kind of join, NULLs, NaN, long text, mixed types, samples and receipts | All equalled DuckDB's. |
| Refreshes that keep their result | Seven queries, with NULL keys, a heavy hitter and a file that the sample lacks, on one or three reducers. Each cut past 15% was compared with that of a job with receipts, which merges all. | Equal, but for the pair below. Nine jobs lost a node, and ended with DuckDB's answer; their early values were not compared. |
| Cells and admission | 18 nodes; five rushes of 24, in four of which two nodes were killed or frozen | All 120 ended, within 4.3 s. The 80 exact answers were right, and so were the receipts of 20 jobs. |
| Large tables | A folder and a Delta table of 1,100 files, 17 ways to ask right after a commit, with a killed node; deletes; a steady writer | No old answer. |
| Private jobs | Subqueries, cursors, errors, `EXPLAIN ANALYZE`, `CREATE TABLE AS`, and a view of `system.jobs` | Hidden from another analyst. |
| The upgrade from `3d0ee349` | Every node stopped, with three running jobs and four continuous queries | Right answers; all 150 records counted, and no window twice. A rolling upgrade is refused, for the format. |

One pair of jobs differed by 1 in two estimates, and in their cuts. They ran just after a file was added, so the sample was probably extended between them.
With the extension made to fail, the same pair agreed at all 29 cuts.

## What did not

- [Listings show temporary relations](bugs/security-listings-show-temporary-relations.md).
- [A large table's new column is refused](bugs/tables-large-table-lacks-a-new-column.md).
- [An overlap's message outlasts its inputs](bugs/tables-overlap-outlasts-its-inputs.md).

## Not tested

- **`faults.chaos` has no verdict.** Its run with `--samples` and seed 1799590924 ended after 40 s, with no output, because it dies with the shell that started it.
- Filters read first with no cache. Nothing shows that the selective queries above took that path, or met retired rows on it.
- Sinks, and an upgrade while a job reads a temporary table. By reading, that job has no mark, so its row in `system.jobs` would be public.
- The new tests ran once each, and not with the rest of their files. `mypy` was not run.
