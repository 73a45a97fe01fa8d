# A total under `GROUP BY ALL` has no row for an empty input, if its select list has a constant and a subquery

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/sql/test_subqueries.py::test_group_by_all_with_no_column_to_group_by_is_a_total`

**How it showed.** When no row matched, `SELECT 'late', count(*) / (SELECT count(*) FROM t) FROM t WHERE ... GROUP BY ALL` gave no row.
DuckDB gives `late` and 0, and so does Firstlight with a number in place of the subquery. An uncorrelated subquery can itself be the constant.

**Cause.** `has_only_aggregates_and_constants` in `group_by.rs` gives up on any select list with a subquery, since an aggregate in one may be
the subquery's own. DataFusion then groups by the constants.

**Tried.** An item that has an aggregate outside its subqueries is now no key, which mends the share above. An item that is only a
subquery is still a key. A correlated one must be, and the text alone does not tell the two apart.

**Attacked.** A tester compared 32 such select lists with DuckDB and the build before, and none got worse. `'a', sum(x) IN (SELECT ...)` also still has no row for an empty input.

**Fix.** The text marks each `GROUP BY ALL` with a call around its `HAVING`. Once names are bound, `group_by_all.rs` makes a marked aggregate a
total if no key reads a column of its input, even through a subquery. See [journal 104](../104-editions-of-sql.md).
