# `ORDER BY` an expression of two columns that are not selected gives random rows on a cluster

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 1
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_row_order.py::test_order_by_an_expression_of_two_hidden_columns`, `crates/sql/src/tests/repeatable.rs`

**How it showed.** `SELECT id FROM scans ORDER BY arrived - due DESC LIMIT 3` was wrong in 25 of 40 runs on three nodes.

**Cause.** Every node plans the text again. DataFusion adds the columns that only a sort reads in the order of a hash
set, and nodes exchange rows by position.

**Fix.** Those columns are put in the order of their names (`language/ordering.rs`). To close the class, a job's plan
holds a digest of the logical plan, and a node that derives another fails the job rather than work on it.

**Cost.** The stored `Plan` gains a last field, `digest`. An older record reads as having none, and is not checked. Any
further variation in DataFusion's planning now fails a job, even where it would have been harmless.

**Attacked.** About 480 queries by hand, each twice on three nodes, among them hidden sort keys, `now()`, `UNION BY
NAME`, long `IN` lists and repeated subexpressions. The digest never failed one. By reading, a plan that another build
stored loses its digest, so a continuous query outlives an upgrade.
