# Some valid SQL is refused, such as a column as `lag`'s default

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** the review of two other fixes ([one](sql-range-offset-rounded.md), [the other](sql-distinct-sort-refused.md))
- **Tests:** `tests/sql/test_refused_forms.py::test_a_valid_query_is_answered`

**How it showed.** DuckDB answers each of these. Here each is an error, and none gives a wrong value.

| Refused | Write instead |
| --- | --- |
| `substr` with a `SMALLINT` or `TINYINT` position | a cast to `BIGINT` |
| `lag(x, 1, y)` or `nth_value(x, y)`, where `y` is a column | a `CASE` on `row_number()` |
| a `QUALIFY` that reads no window function | a `WHERE` in an outer query |
| two aggregates or window functions that differ only in brackets | one argument as a column of a subquery |
| a nested `WITH` that reuses a name; a sorted `SELECT DISTINCT` with an alias that repeats a column of its `*` | another name |
| a `RANGE` frame that is too narrow to hold any value of its key | a wider frame |
| a `RANGE` offset written `1.5e-1`, or `1.` over integers | `0.15`, or `1` |
| a select list with `unnest` that is sorted by a correlated subquery | the subquery as a column |
| a `HAVING` on a computed key of `GROUP BY ALL` | `GROUP BY 1`, or a `WHERE` |
| `median` of timestamps over a window | the median of `epoch(t)` |
| `sqrt('4')` | a cast to `DOUBLE` |

**Cause.** DataFusion refuses all but the narrow frame, most of them while it builds the plan, before our own casts are added. The frame's offsets
are [rounded inwards](sql-range-offset-rounded.md), and so cross.

**Tried.** Each needs its own rewrite of the syntax. `ROLLUP((a, b))`, `lag(x IGNORE NULLS)` and `INTERVAL (-2) DAY` have theirs in
`language/forms`, and their cases have moved to `tests/sql/test_forms.py`.
