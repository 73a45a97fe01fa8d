# Everyday SQL: ordered aggregates, forms and time zones

## The problem

Of 98 statements that were typed as an analyst would, 27 were refused. Six asked for a shipment's first scan, last scan or route, and were told that
the answer depends on the order in which rows arrive. The advice was `row_number()`, which cost 7 to 8 times DuckDB's CPU.

## Ordered aggregates

| Option | Verdict |
| --- | --- |
| A window, filtered on `row_number()` | No new code, but every row is shuffled and sorted. It is the slow row of the table below. |
| A new kind of state for each aggregate | Not built. Each needs its own merging, spilling and encoding of every type. |
| `min` of a struct | Not built. It has no descending keys, and makes `-0.0` canonical in the value too. |
| Pack the keys and the value in Arrow's row format, and take `min`, `max` or the sorted list of the bytes | Chosen. The engine gained only two ways to read a state that it had, a list and a mode. |

`min` of strings interned and sorted each chunk's values first. Packed rows seldom repeat, so plain bytes are now compared directly. That change was not timed by itself.

**Ties.** The first rule was "the least value", for each call alone. But then `arg_max(a, t)` and `arg_max(b, t)` could come from two rows, and show
a row that does not exist. So calls with one order are tied by all their values, from left to right. A hash of the values would keep the state linear in
the number of calls, but nobody could predict the answer. Calls with one filter share one state, which covers `DISTINCT ON`.

CPU-seconds on 12 million generated scans, three runs in turn with DuckDB 2.0 on 8 threads, with every answer compared. The machine was busy, and
the build was not fully optimised. Ours include starting the command and indexing the table.

| Query | Firstlight | DuckDB |
| --- | --- | --- |
| Latest status of 2 million shipments, by `row_number()` | 13.9 to 16.3 | 1.9 to 2.0 |
| The same by `max_by` | 3.5 to 6.0 | 1.7 to 2.2 |
| The same by `DISTINCT ON` | 3.6 to 4.0 | 3.4 |
| Origin and destination, by `arg_min` and `arg_max` | 5.3 to 5.8 | 3.2 to 3.3 |
| Routes, by an ordered `string_agg` | 12.5 to 14.1 | 23.8 to 25.8 |
| `arg_max` for 500 depots | 0.85 to 0.89 | 1.0 to 1.2 |
| `mode` by region | 0.45 to 0.47 | 0.25 to 0.30 |
| `ASOF JOIN` to three rates | 0.87 to 0.89 | 0.49 to 0.67 |

## Forms

Each is a rule in `language/forms`, and the rules over plans are now one list in `language/rules.rs`.

- **`DISTINCT ON`.** DataFusion's own demands that `ORDER BY` start with the keys. Putting the keys at the front of `ORDER BY`, before a mark, gets
  ordinals, aliases and hidden columns for nothing.
- **`ASOF JOIN`.** DataFusion has a node for it, but our planners would have to hold both sides whole, with no estimates. As `lead` and a range join,
  the left table stays sampled. The price is a comparison with each version of a key.
- **`UNPIVOT`.** A union would scan once for each column. A cross join to the columns' numbers scans once, and keeps its intervals.
- **JSON.** `datafusion-functions-json` is for DataFusion 55, and `serde_json_path` builds a tree for each row and has another language of paths. We walk
  `serde_json`'s raw values. `printf` is `fish-printf`.

## Time zones

Arrow can carry a zone in a type, and DataFusion would then compute in it. But tables' types would have to change with each query, and Arrow fails on a
local time that the clock skips. Instead one rule runs after coercion, when every cast is visible, and converts where an instant meets a calendar.
Nothing runs in UTC, so no stored plan changed.

## Wrong guesses and traps

- `epoch_ms` rounds in DuckDB, where we cut. The fuzzer found it in its first 200 queries.
- DuckDB subtracts an interval's hours before its days, and keeps the offset when a day is added into a repeated hour.
- The parser binds `->>` more loosely than `=`, and takes `a -> 'b'` for a lambda. Queries now have a dialect of their own.
- `0 * INTERVAL '1 day'` was folded to a float. Integer multiples now have their own kernel.
- A binary `timestamptz` parameter was bound with no offset, which was harmless only while every query was in UTC.
- `date_diff('hour', …)` cast to local times, and so counted the hour that the clock skips.
- The new option's `null` changed the digest of a request from before an upgrade.
- The fuzzer's new grammar reused a rule's name, and left 58% of the nested queries unjudged. Two of its "wrong" answers were groups by a rounded float.
