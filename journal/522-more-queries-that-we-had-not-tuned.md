# 522. More queries that we had not tuned

As in [421](421-queries-that-we-had-not-tuned.md), 68 new queries ran beside DuckDB on its own compressed storage. 31 were on a new table of 6 million page views, with plain text of 32 to 70 bytes.
The setting is that of [520](520-unpacking-at-the-speed-of-memory.md). Figures are CPU seconds, as medians of three. DuckDB's are from another minute. The new build has the changes of 520 and 521 too.

| Change | Query | DuckDB | Old | New |
| --- | --- | --- | --- | --- |
| Plain text is compared as it is, not numbered and sorted | `min(url), max(usr)` | 0.51 | 4.53 | 0.14 |
| It is hashed as it is | `approx_count_distinct(usr)` | 0.31 | 0.77 | 0.12 |
| Strings are numbered with no copy, and with prefetches | top users; top URLs | 1.02; 1.17 | 1.46; 2.10 | 0.95; 1.38 |
| | distinct users | 1.23 | 1.58 | 1.14 |
| Only rows that lead their group are packed | `arg_max(category, km)` | 0.18 | 1.35 | 0.24 |
| An interval of no months is added as ticks | `t + INTERVAL 2 HOUR > u` | 0.26 | 1.15 | 0.07 |
| `strftime` is evaluated once for each grain | by `'%Y-%m-%d'` | 0.38 | 1.13 | 0.03 |
| So are conditions | `extract(hour …) BETWEEN` | 0.11 | 0.15 | 0.06 |
| A narrow range of integers becomes a dictionary | by `year(born)`; by `CASE status` | 0.09; 0.07 | 0.14; 0.18 | 0.07; 0.03 |
| Grouping sets share their dictionaries | `ROLLUP` | 0.34 | 0.61 | 0.29 |
| `greatest` by vectors | `sum(greatest(km, 5))` | 0.45 | 0.48 | 0.17 |
| One power of ten for a batch | by `round(km, 1)` | 0.53 | 0.53 | 0.22 |
| No comparison of empty flags for each row | `regexp_extract` | 1.86 | 2.93 | 2.14 |
| Values are counted in an array | `median(price)` | 0.62 | 0.67 | 0.56 |
| Decimals are multiplied a strip at a time | `sum(price * items)` | 0.22 | 0.24 | 0.21 |

The last two are within the noise. **One search of a whole column for `LIKE '%google%'` gained nothing** (0.10 and 0.11), and was removed.
Nor did the cache of short strings help `substr(usr, 1, 2)` (0.22 and 0.25), though a `CASE` of three labels went from 0.46 to 0.33.

Still about twice DuckDB's CPU or more: `first` and `last` with one `ORDER BY`, a `CASE` that picks text from a column, percentiles of floats, rounding wide decimals, a quotient by `nullif`, and the top rows of a table.
