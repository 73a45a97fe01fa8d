# In some rare forms, `INTERSECT` and `EXCEPT` of unlike numbers still differ from DuckDB's

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-set-operation-keeps-left-type.md)
- **Tests:** `tests/sql/test_values.py::test_a_set_operation_is_widened_as_if_its_sides_had_been_cast`

**How it showed.** In the attack on [the fix of their types](sql-set-operation-keeps-left-type.md). All were so before it.

- A number in a struct kept the left side's type, so its text was `3` where DuckDB's is `3.0`.
- `SELECT DISTINCT ... EXCEPT ALL` of integers and a `FLOAT` dropped both of two integers that are one float. DuckDB drops one.
- `//` over a `HUGEINT` that the right side widens to a fraction still divided integers. DuckDB divides floats. So it was if the
  divisor is a `HUGEINT`, or if the right side is a `DECIMAL` with no places.
- A date minus one that the right side widens to a timestamp was still planned as days, so `epoch` of it was refused.

As a cousin, `//` of a signed integer and a `UBIGINT` kept a fraction, and so it did over their `UNION`.

**Cause.** The sides are widened after DataFusion has planned the query. By then `//` had been chosen, and a side's own `DISTINCT`
looked like the one that `EXCEPT` adds. `widened` did not look into structs.

**Fix.** Nothing is decided any more by the types from before the widening. All of this is in `language/`.

- `//` is a stand-in until its operands are coerced (`division.rs`). The repair of a `//` that was planned too soon is gone,
  and so is the rule that kept an integer from becoming a whole decimal.
- A subquery in `FROM` or `WITH` shows the planner the types that its set operations will have (`early_types.rs`).
- A distinct left side of an operation with `ALL` is put in a subquery (`enclose_distinct_sides`).
- `widened` looks into structs. Signed integers beside a `UBIGINT` become a `HUGEINT`, in a `UNION` too.

The casts themselves are still added by coercion. While DataFusion plans, a side such as `coalesce` of a decimal and a float does not yet
have its own type, so a cast that was chosen then could lose digits.

**Cost.** An integer `EXCEPT` a `HUGEINT` is now a `HUGEINT`, as in DuckDB. A set operation of unlike types is coerced once more for each
`FROM` around it. The planner still sees the left side's type in a scalar subquery that is itself such an operation, so `epoch` of
that minus a date is refused until the subquery is cast. And since `HUGEINT` is `DECIMAL(38,0)` here, as the guide says, `//` divides
integers where one meets a decimal with no places. DuckDB divides floats there.

**Attacked.** A tester compared some 15 set operations of unlike types, also in `WITH` and in correlated subqueries, with DuckDB and
the build before the fix. None that was right has changed. The median over a union of signed integers and a `UBIGINT` [is
cut](sql-median-of-a-hugeint-is-cut.md), as it was before.
