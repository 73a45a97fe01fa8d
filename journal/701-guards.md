# 701. Guards

`regexp_full_match(code, '[0-9]+') AND code::INT > 9` failed on `n/a`. The first guess was that the optimiser's reordering was the whole cause. But
DataFusion evaluates both sides of an `AND` for every row unless few are left, so no order would do.

| Option | Verdict |
| --- | --- |
| Wrap each condition that can fail in a `CASE` of those before it | Not built. Nearly every call can fail, and a wrapped condition skips no blocks and is not pushed below a join. |
| Always narrow the rows after each condition | Not built. Queries that never fail would pay for the copies. |
| **After an error, test the parts one by one, each on the rows that the others leave undecided** | Chosen. It needs no order, and costs nothing until a batch fails. |

It covers `WHERE`, `HAVING`, a join's condition and an aggregate's `FILTER`. It does not cover an `AND` in the select list or in a `CASE`, or a guard on the other side
of a join. One rule of the optimiser had to change too: a cast that the first condition shares with another was computed below the filter.
