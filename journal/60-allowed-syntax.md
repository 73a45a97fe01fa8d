# An allow-list of syntax, and names that keep their meaning

## The problem

A review found SQL that ran and gave wrong answers labelled exact. `POSITIONAL JOIN` became a cross join, `TABLESAMPLE` on a
subquery sampled nothing, `to_char(ts, 'YYYY-MM')` returned its own template, and an alias used in a subquery took that
subquery's column. The fuzzer had found none of them, because its grammar writes only what we had thought of.

The parser reads a dozen dialects. DataFusion's planner destructures its tree with `..` and `_`, so what it does not know it
often skips. We had a deny-list, which named the three or four cases that someone had met.

## Syntax

We read DataFusion's planner beside the parser's types, field by field, and ran about 90 probing queries against DuckDB. That
found more of the same kind: `WITH ORDINALITY`, types in an alias's columns, `FILTER`, `OVER` and `DISTINCT` on a scalar
function, `count(DISTINCT *)` (which gave 1), `NATURAL SEMI JOIN` with no shared column, a third argument of `trim`,
`FLOAT(53)` in single precision, and constants in `GROUP BY ALL`.

`language/allowed/` now accepts a node only if the planner honours all of it. Structs are destructured without `..`, so an
upgrade of the parser that adds a field does not build until someone has looked. New variants are refused by default.

We had guessed that `POSITIONAL JOIN` was a kind of join that the planner skipped. The parser does not know the word at all, and
reads it as the left table's alias, followed by a `JOIN` with no condition. No exhaustive match finds that. Nor does it find that
the parser ranks `&` above `|` and `||` with `*`, where PostgreSQL and DuckDB rank all three below `+`. Those have checks of
their own.

## Aliases in subqueries

| Option | Outcome |
| --- | --- |
| Refuse every alias in a subquery | Safe, but refuses uses that were right. |
| Define the alias in a `LATERAL` join | The engine does not run correlated `LATERAL`. |
| Resolve `FROM` ourselves, to qualify the definition's columns | A second resolver of `WITH`, `*` and joins, which could disagree with the first. |
| Ask the planner for the columns, and qualify with those | Chosen. It costs one more attempt at planning for each such use. |

What qualifying cannot protect is refused: a definition with an aggregate, and a table whose name the subquery reuses. The
opposite capture exists too. DataFusion takes a name that two tables of a subquery share from the outer query. That is refused.

## Rows

DuckDB 2.0 compares `(1, NULL) < (1, 3)` as structs, and gives false, and `(1, NULL) <> (1, 5)` true. The standard and PostgreSQL
give NULL for both. We follow the standard here, since a comparison with an unknown value should not select a row, and spell
the comparison out field by field. Lists and structs follow DuckDB, where NULL is the greatest value.

## Formats

Translating the three pattern languages into chrono's would have been shortest, but chrono has no upper-case names, padded
names or ordinals, and it was such a translation that made `%%f` and `%g` wrong. Each language is compiled to a small list of
items instead. We compared them once over 638 times, around the turns of years from 5 to 9998:

| Function | Against | Patterns | Differed |
| --- | --- | --- | --- |
| `to_char` | PostgreSQL 15 | 214 | 1, since mended: an empty template gives NULL |
| `strftime` | DuckDB 2.0 | 38 | 0 |
| `date_format` | Java's `DateTimeFormatter`, which Spark uses; not Spark itself | 48 | 1, since mended: `''''` is one quote |

## The PostgreSQL port

Settings have an allow-list too. The JDBC driver always sends its machine's time zone when it connects, so refusing other zones
than UTC locks out such a client until its URL has `options=-cTimeZone=UTC`, as the error tells it. We took that over the
alternative, a session whose days end at another hour than its user believes. Honouring the zone is the real cure, and is not built.

A bare `numeric` had DuckDB's three decimal places, so `round(0.0049::numeric, 2)` was rounded twice, to 0.01. Arrow has no decimal
of unlimited precision. Twelve places leave 14 digits before the point in a product of two, and an overflow is an error.
