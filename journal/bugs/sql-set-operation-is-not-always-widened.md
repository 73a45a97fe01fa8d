# In some rare forms, `INTERSECT` and `EXCEPT` of unlike numbers still differ from DuckDB's

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/sql/test_values.py::test_a_set_operation_is_widened_as_if_its_sides_had_been_cast`

**How it showed.** In the attack on [the fix of their types](sql-set-operation-keeps-left-type.md). All were so before it.

- A number in a struct keeps the left side's type, so its text is `3` where DuckDB's is `3.0`.
- `SELECT DISTINCT ... EXCEPT ALL` of integers and a `FLOAT` drops both of two integers that are one float. DuckDB drops one.
- `//` over a `HUGEINT` that the right side widens to a fraction still divides integers. DuckDB divides floats. So it is if the
  divisor is a `HUGEINT`, or if the right side is a `DECIMAL` with no places.
- A date minus one that the right side widens to a timestamp is still planned as days, so `epoch` of it is refused.

To cast both sides to one type avoids them all.

**Cause.** The sides are widened after DataFusion has planned the query. By then `//` has been chosen, and a side's own `DISTINCT`
looks like the one that `EXCEPT` adds. `widened` does not look into structs.

**Tried.** That fix mended numbers, times and lists of them, and `//` over integers. All but the first form need the sides widened while
DataFusion plans them, which was not built. Nor was a rule for structs.

**Cost.** None.
