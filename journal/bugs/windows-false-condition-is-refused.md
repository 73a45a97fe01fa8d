# A continuous query with a HAVING that is never true is refused, with a message about unions

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](windows-left-out-for-having.md)
- **Tests:** `tests/streams/test_window_names.py::test_a_having_that_is_never_true_leaves_a_query_its_windows`

**How it showed.** `HAVING 1 = 0` got "Windows must be read in FROM, and aggregated before any UNION".

**Cause.** The optimiser replaced the filter, and the windows below it, by an empty table.

**Fix.** That rule leaves such a filter over windows alone, and each window is published with no rows.

**Cost.** None. The same message is still given for such a `HAVING` in a subquery, `WHERE false`, `LIMIT 0` and a join `ON false`.
No record can change the answer of those queries.

**Attacked.** By running 18 queries. `false`, `NULL`, `= NULL`, `IN (NULL)` and `AND 1 = 0` gave empty windows, also with `HOP`, a total, a rank and a `LIMIT`,
and a united constant was kept. Such a `HAVING` with `ROLLUP` or `SELECT DISTINCT` is still refused with that message. No window was wrong.
