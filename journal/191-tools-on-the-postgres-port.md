# 191. Tools on the PostgreSQL port

**The problem.** Of seven tools that were tried as a new user would, each failed within its first few statements. On the build before
this work, 22 of the 24 new tests fail, though Superset's and Ibis's stopped earlier, in their own installs (see below).

| Tool | What it needed |
| --- | --- |
| SQLAlchemy | the setting `default_table_access_method` |
| connectorx, ADBC | `COPY (...) TO STDOUT` in binary, with the header in the first row's message; `pg_type.typreceive`, which ADBC compares with 0 |
| asyncpg | a parameter's type from its cast, from `LIMIT`, and from `= ANY`; its recursive lookup of array types; `jit`, since its failed probe would abort a transaction |
| dbt, Metabase | an empty table such as `pg_views` in one branch of a union |
| Grafana, JDBC | functions in `FROM`, and `IN (SELECT ...)` in a column and a sort key |
| DBeaver | `SELECT c.oid, c.*`, `pg_get_keywords()`, and `'{a,b}'::text[]` |
| Superset | PostgreSQL's templates in `to_timestamp` and `to_date` |
| Ibis | a temporary view, whose columns it looks up before it drops it |

**Mend the construct, or know the query?** Matching each tool's text is quick, and breaks with its next release. Each row above is a general
rule, but for one: asyncpg's lookup has a correlated recursive subquery, which DataFusion cannot plan. It is known by the name of its `WITH`
query, and a flat query of `pg_type` replaces it. `datafusion-pg-catalog` would have added 75 crates and a second DataFusion.

**Ibis's view** keeps only its columns, and reading it is refused. Real views belong in the planner, and should replace `session/views.rs`.

## Time zones

JDBC always sends its machine's zone, so DBeaver could not connect from outside UTC. The engine has no session zone yet.

| Option | Result |
| --- | --- |
| Refuse the connection, as before | right, but the tool does not work unchanged |
| Accept and ignore | wrong daily totals, silently |
| **Accept, and refuse each query that the zone may bear on** | Browsing works, and so does any query of plain timestamps. |

The test is conservative: any word that reads the clock or makes an instant, or any computed expression of the plan that has one. It costs such a
session a further planning of each query. When the planner has zones, `Description::may_depend_on_time_zone` can go.

## Wrong guesses

- The manual said that an interval cannot be multiplied, and Superset's grains of some minutes do that. A kernel was written before a test showed that Arrow
  already multiplies by a float. Replacing that would have changed stored plans. Now only integers and decimals, which were refused, are cast to floats.
- Three tools do not work as pip resolves them today, with any database. Superset 6.1 needs an older Flask-Caching, and `cachetools`. Ibis 12 needs `packaging`,
  and with the newest sqlglot it sends `DROP VIEW IF EXISTS` with no name. The newest dbt-core downloads a parser from outside its registry, so 1.11 is pinned.
  Each has an environment of its own, fully pinned. Side by side they installed in 76 s.

## Left to do

dbt's `run`; `pg_terminate_backend`, for Superset's Stop; types for the untyped parameters of catalog queries. Grafana, Metabase and DBeaver were not run.
33 statements, taken from their sources and from published logs, and some shortened, were replayed once. The tests have our own queries with the same constructs.
