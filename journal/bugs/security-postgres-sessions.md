# One PostgreSQL session can kill its node, or lock everybody out of the catalog

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 8, security 15
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/api/test_postgres_limits.py::test_one_postgres_session_stays_within_memory`, `tests/api/test_postgres_limits.py::test_abandoned_catalog_queries_do_not_lock_others_out_of_the_catalog`

**How it showed.** Statements with long names or 65,535 parameters, binary numerics of 10^131068, and catalog queries
with long constants or `string_agg` over a window each took gigabytes. Four slow patterns held all the catalog's places.

**Cause.** The session counted only SQL text, and DataFusion's memory limit and our timeout do not see inside an
expression.

**Fix.** Names, parameters and formats are counted, and a numeric's size is checked before it is written out. A catalog
query runs in batches of 256 rows, with 8 KiB of long constants and 64 MiB of answer at most, and only `count`, `min`,
`max` and `sum` as aggregates over a window. Each user has one of the four places. The rest falls to [the
backstop](security-runaway-threads.md).

**Cost.** One user's catalog queries run one at a time on a node.

**Attacked.** 80 sessions under one token listed a table's columns at once, and all were answered within half a second.
