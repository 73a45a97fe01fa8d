# Rare values of `UNPIVOT`, `TRY_CAST` of JSON, `try_strptime` and `date_diff` differ from DuckDB's

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a review of [the everyday forms](../250-everyday-sql.md)
- **Tests:** `tests/sql/test_builtins.py::test_a_cast_drops_the_quotes_of_json_and_of_no_other_text`, `tests/sql/test_builtins.py::test_strptime_reads_just_what_duckdb_reads`, `tests/sql/test_builtins.py::test_a_unit_that_could_be_a_column_of_units_needs_quotes`, `tests/sql/test_forms.py::test_unpivot_names_a_column_as_its_table_spells_it`

**How it showed.** About 470 queries were written against the source, and compared with DuckDB on three nodes. These four were the last to differ:

| Form | Here | DuckDB |
| --- | --- | --- |
| `UNPIVOT (v FOR n IN (K))` of a column `k` | `'K'` | `'k'` |
| `TRY_CAST(a AS INT)`, where a subquery's `->` gave `"5"` | NULL | 5 |
| `try_strptime` with `%H %p`, a wrong weekday, or `,%f` of under six digits | NULL | a time |
| `date_diff(day, a, b)` beside a column named `day` | the unit, as in Spark | the column |

**Cause.** JSON is text, with no type of its own. The forms are rewritten before names are bound. So each row but `try_strptime`'s, which is chrono's strictness, needs the binder, even
to be refused without also refusing the common, right uses.

**Fix.** No release had any of the four forms, so no stored plan changes.

- **`UNPIVOT`.** A bound column now carries the place that named it, and the binder spells the name from there. One map of spellings for the whole query was not built, since
  `sum(v) AS K` would respell a table's `k`. Nor was tracing the plan, where `k AS K` has lost its alias. A name whose place is unknown is refused, with advice.
- **JSON.** `language/json_casts` traces each cast's operand through subqueries, unions, `CASE`, aggregates, lists and structs, and unquotes only what a JSON function gave.
  Unquoting all text would have changed `TRY_CAST('"5"' AS INT)`, which is rightly NULL. A cast of a whole list or struct that holds JSON is refused, with advice.
- **`strptime`** no longer uses chrono's parser. Asking DuckDB about 50 odd texts showed more than the three known differences: it takes `12` by `%I` alone for noon, lets a later
  field replace an earlier one, and refuses a seventh digit for `%f` and a long name for `%a`. With `%n` it gives nanoseconds, where our type holds microseconds.
  Then 500 random formats, with 12 texts each, differed only where a format had `%j` twice, which is now refused.
- **A unit with no quotes**, in `date_diff` or `date_sub`, is refused if a column or an alias of text has its name, or several columns do. Refusing by the name alone would also refuse the common case, a column
  `day` of dates, for which DuckDB has no answer. So the binder looks for the name, and the planner at its type.

**Six more rows are settled.**

- `make_timestamp` carried an hour of 25 over, and `strptime` a second of 60. Both are now errors, as in DuckDB.
- `regexp_extract_all` skipped an empty match just after a match, and now keeps it.
- `time_bucket` moved an offset of whole days by the query's zone, and now by UTC.
- Three values are PostgreSQL's, and are listed in docs/sql.md and tested: `j -> 'a' || k`, a split at an empty match, and `regr_slope` over a window of one row.
- Three forms of `strptime` were errors, and are now read, as `try_strptime`'s are.

**Tried.** The same review mended these, each with a test:

- In a query's zone, text that ends in `Z` was read as a local time. Only an offset or a name was looked for.
- `substring(name FROM 2)` was a syntax error. The rule for `FROM` first skipped `NAME` after any bracket, and not only in `UNION BY NAME`.
- `COLUMNS(* EXCLUDE (u.id))` left out every table's `id`.
- `printf('%.1s', 'é')` crashed its query, and `%s` was padded by bytes.
- `arg_max` over a window took a NULL in a row of keys as equal to any value, and ranked intervals by their months first. The latter is now refused.
- `ASOF JOIN` ordered its right table before the cast to an instant or a float, so it could take the wrong row, or two.
- `TRY_CAST(j -> 'a' AS INT)` of `"5"` was NULL.

DuckDB itself ignores the zone in `z IN (SELECT ts …)`, though not in the same test by `EXISTS`, and ignores a `FILTER` in a `PIVOT`. We do neither.
