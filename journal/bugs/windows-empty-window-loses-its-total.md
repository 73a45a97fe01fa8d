# An alert for silence never fires if it counts after `DISTINCT ON` or `unnest`, or groups by `window_start, ROLLUP(…)`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/streams/test_alerts_above_other_steps.py::test_a_count_by_window_has_a_row_in_an_empty_window`

**How it showed.** With `empty_windows => true` and `HAVING count(*) < 5`, a minute with no records was published with no rows. Without that argument, the
query was accepted, where its plain form is refused. Removing repeats by `QUALIFY`, or a `ROLLUP` alone, does fire.

**Cause.** `keys_of_totals` in `continuous/empty.rs` needs each key as a formula of the bounds. It loses that through `unnest` and through the aggregate that
stands for `DISTINCT ON`, and it skips grouping sets. (By reading.)

**Fix.** The bounds are followed through `unnest` and packed rows, and each grouping set of bounds alone gets its row. That is the fourth edition of SQL, so a running query
keeps its windows, and gets a warning.
