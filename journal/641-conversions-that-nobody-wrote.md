# 641. Conversions that nobody wrote

Testers found nine wrong answers in which the engine or DataFusion converted a value on its own. These were the choices.

| Case | Chosen | Not chosen |
| --- | --- | --- |
| Text beside a decimal or a date | Both sides are widened, for `=` too, so that `=` agrees with `<=` and `>=`. A literal still takes the type of its place. | DuckDB refuses `<` and rounds for `=`. That refuses `attrs ->> 'kg' > 2.5`. |
| `to_timestamp` by a constant pattern with an offset | An instant, as `strptime` is. | A local time, which cannot tell the two halves of a repeated hour apart. |
| Other text with an offset, in `to_timestamp` | The local time of the query's zone, since a type cannot depend on the data. In UTC nothing changes. | Dropping the offset, as a cast does, would change answers in UTC. |
| `from_unixtime(n)`, `to_timestamp_millis(n)` | They keep UTC's clock, as DuckDB's `epoch_ms(n)` does. | As local times, `epoch` would no longer undo them. As instants, `AT TIME ZONE 'UTC'` after them would silently turn round. |
| `from_unixtime(n, zone)` | Refused. | Its hour was local and its text was in UTC, so either meaning changes an answer unseen. |
| A history of floats under a stream's `BIGINT` | Refused when added. A table that is in use fails only on a value that would be rounded. | Refusing every query would close tables that hold only small numbers. |
| Parquet files with both kinds of times | The column keeps its kind, and a query in a zone is refused if it would read the other kind. | A warning alone was built first, and left those files' hours wrong. Reading local times in the query's zone would make bounds, samples and cached columns depend on the zone. |
| `Z` on a `TIMESTAMP` in the command's CSV | Left out if the query has a zone. In UTC the local time is UTC's, and scripts read that `Z` today. | JSON's events keep it, as their format promises. `started` names the zone. |

## Stored queries

The changes of meaning make a third [edition](104-editions-of-sql.md). To say which stored queries they touch, a node plans the text in its own
edition and in the latest, and compares the plans. A list of affected functions would have gone stale, and a warning on every old query would be ignored.
The comparison errs towards a warning: a plan may differ though no value of the stream shows it.
