# 108. Wrong Parquet bounds

A query skips a block that its bounds rule out, and skips a filter that they prove. So a wrong bound gives a wrong exact answer:
in a file from pyarrow 3, `x > 400` counted 0 of 400 rows.

## Who is wrong

| Writer | Column | Fault | Report | Run here |
| --- | --- | --- | --- | --- |
| Arrow C++ before 4 | decimals | bytes compared as signed | PARQUET-1655 | pyarrow 3 |
| Arrow C++ before 6 | text from a dictionary array | no NULL counted | ARROW-12513 | an edited footer |
| Arrow C++ before 12 | the same | only the first batch counted | arrow#15042, #34106 | pyarrow 10: 0 of 1 row |
| Polars with no version in its name | decimals | pages merged as unsigned | polars#29347 | 1.44; 2.2 is right |
| Polars as `Arrow2` | integers | maximum too low | polars#7842 | no |
| fastparquet | categoricals, ordered or not | compared by their codes | | 2026.11 |
| ClickHouse, until August 2025 | decimals | unsigned | ClickHouse#83754 | no |
| parquet-go | decimals | unsigned | parquet-go#592 | no |
| parquet-rs, until 2022 | decimals, unsigned integers, text | wrong orders | arrow-rs#1532, datafusion#8309 | no |
| parquet-rs | decimals of varying length | wrong order | arrow-rs#10860, #11073 | no |
| hyparquet | decimals | wrong values | hyparquet-writer#38 | no |

The first right versions of the writers that were not run are inferred from the reports' dates, and rounded up.

## Options

| Option | Of the four real files, it mends | Cost |
| --- | --- | --- |
| Drop a column's bounds in a file if any minimum is above its maximum | 1 | none |
| List the wrong writers | 4 | misses the next one |
| Believe only listed writers | 4 | no skipping at all for a lesser-known writer, even by time |
| Check bounds against the rows | 4 | reads the whole table before a block may be skipped |

The first two are used, and the third for decimals stored as bytes, which five libraries have got wrong. The last was not built. The build of
a sample does read every row, and could check the bounds for nothing. But it ends after the first queries, and a table need not have a sample.

The first guess was that comparing each minimum with its maximum would be most of the fix. Three of the four files pass that check. The second was that
only bounds go wrong, and null counts do too.

A footer need not say which of Arrow's columns came as dictionaries, so all text from its versions before 12 loses its statistics.

## Existing indexes

An index does not record its files' writers, so it cannot be mended without their footers. It now records the edition of the rules. One of an
earlier edition is outdated, and is rebuilt before a query is planned on it. The table's sample is kept, because its rows do not depend on bounds.

A file that is lost by then has no footer to judge. It keeps only the bounds that its folders give, so a query that might need it fails.

The other way was to ignore an old index's bounds until a rebuild in the background had ended. Then a query for one day of a 30 TB table would scan all of it,
which takes far longer than reading the footers.

A job that the earlier release planned, and that is still running at the upgrade, keeps the index that it pinned.
