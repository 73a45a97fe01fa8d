# 872. Cliffs

CPU seconds of a whole `firstlight sql`, of which about 0.15 is starting. One run each, on a busy machine. Every answer equalled DuckDB's.

| | DuckDB | Before | After | The change |
| --- | --- | --- | --- | --- |
| 100,000 addresses `BETWEEN` the ends of 10,000 ranges | 0.06 | 4.2 | 0.21 | An index of two inequalities within each bucket of the join |
| The same by `ASOF JOIN` | 0.03 | 5.1 | 0.28 | The same, with a NULL as an open end |
| A running median of 50,000 rows | 0.11 | 5.0 | 0.16 | The frame is two ordered maps, split at the wanted rank |
| `ILIKE` of 25,000 pairs | under 0.01 | 3.3 | 0.16 | Patterns are matched, not compiled |
| 1,800 aggregates of 200 rows | 0.35 | 2.3, and 1,196 MB | 2.4, and 311 MB | Each estimated column had a copy of the whole aggregate |

**The index of inequalities only narrows the candidates.** The join's condition still decides, and they keep their order. So its keys need only never fall as values rise, and text takes
its first 16 bytes. A merge join would have changed the order of the output, and needed a stage. The index serves broadcast and shuffled joins alike.

A table of over 40,000 rows is now unnested in stages. Each bucket has its own gate. A sample of eight folders decides whether a listing goes by folders or by pages; listing ranges of
folders at once would be quicker, but would lose files in a store that does not list in order. Iceberg's deletes are tested, not listed, for each data file.

## What remains

- A `FULL JOIN` with no equality, a join of two small tables by one inequality, and text that differs only after 16 bytes still test every pair.
- `(a, b) IN (…)` is still quadratic in planning: DataFusion asks for the type of each level of the chain of `OR`s. `IN (VALUES …)` is a join, and is not.
- Iceberg's deletes are still quadratic, with a small constant. Many aggregates still take seven times DuckDB's time.
- A struct is still read whole, a sliding `arg_max` costs its frame, long chains of `WITH` are refused, and each Kafka partition has its own client.
