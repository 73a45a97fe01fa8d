# Rare values of `UNPIVOT`, `TRY_CAST` of JSON, `try_strptime` and `date_diff` differ from DuckDB's

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** a review of [the everyday forms](../250-everyday-sql.md)
- **Tests:** `tests/sql/test_builtins.py::test_a_rarer_value_is_duckdbs`, `tests/sql/test_forms.py::test_unpivot_names_a_column_as_its_table_spells_it`

**How it showed.** About 470 queries were written against the source, and compared with DuckDB on three nodes. These still differ:

| Form | Here | DuckDB |
| --- | --- | --- |
| `UNPIVOT (v FOR n IN (K))` of a column `k` | `'K'` | `'k'` |
| `TRY_CAST(a AS INT)`, where a subquery's `->` gave `"5"` | NULL | 5 |
| `try_strptime` with `%H %p`, a wrong weekday, or `,%f` of under six digits | NULL | a time |
| `date_diff(day, a, b)` beside a column named `day` | the unit, as in Spark | the column |

**Cause.** JSON is text, with no type of its own. The forms are rewritten before names are bound. So each row but `try_strptime`'s, which is chrono's strictness, needs the binder, even
to be refused without also refusing the common, right uses. Until then, spell the column as its table does, use `->>`, and rename the column.

**Six more rows are settled.**

- `make_timestamp` carried an hour of 25 over, and `strptime` a second of 60. Both are now errors, as in DuckDB.
- `regexp_extract_all` skipped an empty match just after a match, and now keeps it.
- `time_bucket` moved an offset of whole days by the query's zone, and now by UTC.
- Three values are PostgreSQL's, and are listed in docs/sql.md and tested: `j -> 'a' || k`, a split at an empty match, and `regr_slope` over a window of one row.
- Three forms of `strptime` are errors, not wrong values, and moved to [the refused forms](sql-rare-forms-refused.md). `try_strptime` makes them NULL, so that row stays.

**Tried.** The same review mended these, each with a test:

- In a query's zone, text that ends in `Z` was read as a local time. Only an offset or a name was looked for.
- `substring(name FROM 2)` was a syntax error. The rule for `FROM` first skipped `NAME` after any bracket, and not only in `UNION BY NAME`.
- `COLUMNS(* EXCLUDE (u.id))` left out every table's `id`.
- `printf('%.1s', 'é')` crashed its query, and `%s` was padded by bytes.
- `arg_max` over a window took a NULL in a row of keys as equal to any value, and ranked intervals by their months first. The latter is now refused.
- `ASOF JOIN` ordered its right table before the cast to an instant or a float, so it could take the wrong row, or two.
- `TRY_CAST(j -> 'a' AS INT)` of `"5"` was NULL.

DuckDB itself ignores the zone in `z IN (SELECT ts …)`, though not in the same test by `EXISTS`, and ignores a `FILTER` in a `PIVOT`. We do neither.
