# 940. Following a key across windows

**The problem.** Of 24 queries that operations would run on their scans, 7 ran. Most of the rest compare a record with others of the same parcel, and the batch
operators could already answer them over the stream's table.

| Option | Against |
| --- | --- |
| A streaming operator for each form, with timers | A second implementation of every join and frame, and new stored state. |
| The whole query over a long `HOP` | Every key is evaluated at every step, and the user must derive the bounds. |
| **The batch operators, over a derived look-back, for the keys that fall due** | State is records, not summaries, and cannot hold "one row for each key, for ever". |

**The design.** A view, a `WITH` query or the text before `EMIT FINAL` is a *source*. It is planned as a batch query of its own, and the rest of the text runs over
its rows as it did over the stream's. So aggregates, top-k, `seq`, sinks and checkpoints are unchanged. `look_back.rs` gives each row an anchor, one record's time,
and finds how far from that, and under which key, its other records lie. That becomes margins of panes around each window, the only new stored field besides
`cumulates`. A source that treats each record alone runs in the maps.

- **`lag` has no bound of its own.** Giving it a frame would differ from batch, which ignores one. So the filter above it is evaluated for a distant neighbour and
  for none. If it treats both alike, the neighbour need not be found.
- **Sessions need `cut_every`.** A default look-back, with an error for a longer session, would lose a whole step's rows for one vehicle that never rests.
- **An inner join is anchored on the side that looks ahead least**, so a dwell time is published at the departure, and not twelve hours after the arrival.

## What has been tested

The machine was free for one build and one run of two test files. That binary has all of this entry and [941](941-sealed-panes.md). Of their commits, only the first two
(the standard syntax, and the manifest) were also compiled without the later ones.

| | |
| --- | --- |
| `test_window_calls.py` | Passed. |
| `test_following_keys.py`, the fixed cases | 34 of 35 passed. The other was refused rightly, and its pattern did not allow for an escaped apostrophe. |
| Its random queries, through a kill and a restart of every node | Seeds 1 and 2 passed. Seeds 0, 3 and 4 each failed at a `SELECT * … EMIT FINAL`, which rightly has `_timing`: the oracle's table lacked that column. So 24 of the 40 queries were found equal to DuckDB's, and 16 were not compared. |

The pattern and the oracle's table were then corrected, with the same seeds, faults and records. **Neither correction has been run, or had a second reader.**

**Not run at all:** clippy, mypy, any Rust test (the three new ones are not even compiled), every other test of streams, the upgrade tests, and the new tests of a
sink, Python and the page. `EMIT FINAL` has not been tried through the PostgreSQL port or after `EXPLAIN` in SQL.

The operations queries themselves were not run. By their forms, which the tests cover, these eight should now run as written: the day so far, damaged parcels, stuck
parcels, dwell, undelivered, repeats, a view, and circling. Vehicles' rounds need `cut_every`, and transit times a `WITH` query with a bound on `lag`. Nor was Nexmark.

## What remains

- **Run `make web`.** Two lines of `web/src` changed, and `web/dist` is the old bundle: a build through a linked `node_modules` silently leaves out the libraries' licences.
- Two streams, `ASOF` and versioned tables, tables of latest rows, and windows over another query's windows: seven of the 24. Also `UNION` and `unnest` in a source.
- A step reads every kept pane in the range of its due keys' hashes. That is a galloping intersection in memory, but all of the state if it has spilled. 100 million live
  parcels need an index by key, or summaries in place of records. Nothing has been measured.
- A long silence closes a whole look-back's steps in one cut, whose rows are all in memory together. The frontier's limit counts only new records.
- The audit has no query of this kind.
