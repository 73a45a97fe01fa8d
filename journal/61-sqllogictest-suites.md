# DuckDB's and SQLite's sqllogictest suites

Our fuzzer only writes the SQL that we thought of. These two suites hold what other people thought of.

## How they are run

`tests/suites` replays a file's set-up statements in DuckDB, exports each table that a SELECT names to Parquet, and runs the
SELECT through a node's HTTP API. The judge is DuckDB 2.0.0 over the exported rows, and not the result written in the file.
That result may rest on a setting, a macro or a collation that Firstlight never sees, and SQLite's `/` is not ours.

A second DuckDB holds each table reversed: if the two disagree, the answer depends on the order of rows and is not judged.
Tables of over 20,000 rows are not exported. A counted loop runs its first two rounds. Records marked `onlyif` are left out.

## SQLite's suite: no difference

Our copy had 603 of the 622 files. The missing ones are in `index/between` and `index/in`. All of this ran on the build from
before the changes below:

| What | SELECTs | Agreed | Refused |
| --- | --- | --- | --- |
| One SELECT in 100, by hash, from 584 files in 30 folders | 55,227 | 55,139 | 88 |
| All of `select1` to `select5` and `evidence` (84 are also above) | 9,057 | 9,041 | 16 |

116 of those that agreed first seemed not to, because of ties in `ORDER BY`. The runner now asks DuckDB to break ties as we
do, and on the mended build they agree. 74 of the refusals are a unary `+` of text, and 14 a column that is not grouped.

## DuckDB's suite

3,920 files gave 40,147 SELECTs; ten more were lost to a fatal error in DuckDB. On the old build 26,945 were refused, mostly
for a function that we lack (9,527), a table function (6,066), or a table that was not exported (1,551). 314 could not be
judged. 533 gave other rows, an answer where DuckDB gives an error about a value, or an internal error. The rest agreed.

Wrong answers, now mended or refused:

| Cause | Before | After | Now |
| --- | --- | --- | --- |
| Text cast to a list became its one item | 74 | 0 | refused |
| `'\x00'::BLOB` was four bytes; a number cast to `BLOB` was its bytes in memory | 36 | 0 | refused |
| Captured aliases, `POSITIONAL JOIN`, repeated grouping sets, `strftime`, `<` of lists and structs | 40 | 0 | [entry 60](60-allowed-syntax.md) |
| `JSON` was plain text, so casts neither checked nor quoted | 13 | 0 | refused |
| `min` and `max` ranked a NULL inside a list lowest | 10 | 0 | mended |
| `HUGEINT << 100` shifted a `BIGINT` by 36 | 9 | 0 | refused |
| A list was silently cast to text, so `length([1,2,3])` was 9 | 8 | 0 | refused |
| `'42'::INTERVAL` was 42 months; `INTERVAL 3 decades` was 3 seconds, named `decades` | 7 | 0 | mended; refused |
| `quantile_disc` over a window gave an internal error | 6 | 0 | refused |
| `4 = ANY([1, NULL])` was false | 4 | 0 | mended |
| `round(42e0, 1000)` was NaN; `to_timestamp` of a float stopped at the year 2262 | 4 | 0 | mended |
| A `TIME` literal was in nanoseconds, and could not meet a column | 3 | 0 | mended |
| `GROUP BY` and `median` told `30 days` from `1 month` | 2 | 0 | refused |
| `map` of lists of unequal length moved values to other rows | 1 | 0 | refused |

What still differs. The dialect is listed in [the guide](../docs/sql.md#unlike-duckdb).

| Cause | Before | After |
| --- | --- | --- |
| A map is shown as text (a NULL in it now as `NULL`, and not as nothing); `map(k, v)` of single values | 68 | 58 |
| NULL items and arguments in list functions | 58 | 58 |
| Numbers: no overflow where DuckDB has one, wrapping shifts, `FLOAT` infinity, `HUGEINT` as a decimal | 46 | 46 |
| Fractions in intervals | 35 | 32 |
| `SIMILAR TO`, `reverse`, `overlay`, `lpad`, `split_part`, `regexp_replace`, huge offsets in `substring` | 28 | 28 |
| Infinite dates, years BC, and `24:00:00` | 18 | 18 |
| How times, intervals, decimals and NaN are spelt as text | 16 | 16 |
| Which text and integers are read as times, and offsets in them | 15 | 15 |
| Not ours to match: `VARIANT`, `EXPORT_STATE`, `version()`, `LIMIT` with no order, the order of a struct's fields, nanoseconds that DuckDB rounds, a list of mixed structs that the runner misreads | 10 | 10 |
| Casts between text and `BLOB` keep UTF-8 | 7 | 7 |
| Where `ORDER BY` puts a NULL inside a list | 5 | 5 |
| An error that DataFusion words as its own bug: `length(NULL::INT[3])`, `'abc' BETWEEN 20 AND true`, a slice's stride of 2^63 - 1, `UNNEST` of `UNNEST` of structs | 4 | 4 |
| Approximate aggregates | 3 | 3 |
| A repeated name in `ORDER BY`; the place of a shared column in `*` | 2 | 2 |
| `1 = ANY(NULL)` is NULL, as in PostgreSQL | 1 | 1 |
| All causes | 533 | 303 |

The final build was also given every SELECT that the old one had answered. Four that used to agree now differ on purpose:
`(a, b) = (c, d)` with NULLs is now the standard's ([entry 60](60-allowed-syntax.md)).

The 2,381 SELECTs on joins, subqueries, windows, aggregates, set operations and order that agreed were also run in stages
(`--small-rows 1`), and agreed again.

## Why these remedies

**Casts are checked after type coercion.** The worst case, `length(list)`, has no cast in its text: coercion adds one. A check
of the coerced plan (`language/casts.rs`) catches it, and with it every other function of text that is given a list.

**Intervals are sorted by length, but not grouped.** Looking for cousins of `GROUP BY` showed that `ORDER BY`, `min` and `max`
compared an interval's parts in turn, which puts `25 hours` before `1 day`. Those now go by length. A group of `1 month` and
`30 days` would have to show one of the two, and they add differently to a date, so grouping is refused. My first version
ranked keys in the new way too, which changed their hashes; `hashes_never_change` caught that, and keys keep their old bytes.

**The price.** These refusals also cover 46 SELECTs that used to agree: 23 casts through `JSON`, 8 with an interval as a key,
7 small shifts of a `HUGEINT`, 7 lists cast to text, and one `BLOB` literal.

**A wrong guess.** The first run showed 662 differing answers. 229 of them were the runner's own: it did not know `REAL`, and
it compared nanoseconds with microseconds. Filing differences by the suite's folder also hid one cause behind another, as
with `map(k, v)` among the maps shown as text. They have to be read.
