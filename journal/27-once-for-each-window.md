# Run the whole program once for each window

**The problem.** A window needs everything that a batch query has: exact sums, `HAVING`, top-k, joins, ranks. Users'
programs need windows too.

| Option | |
| --- | --- |
| The window is one more key of the query's aggregate | Not built. `ORDER BY ... LIMIT` and `OVER ()` would span whichever windows one cut happened to close, so the answer would depend on timing. Each would need rewriting, and programs would need something else. |
| **State is tagged with its pane, outside the program, which is run on one window at a time** | One wrapper serves SQL and users' code, and neither knows of windows. |

**Hopping.** Copying each record into its windows is simplest, and costs 60 times the mapping for an hour that slides
by the minute. With panes it is mapped once, and panes are merged when a window closes. The catch is that `window_start`
is a key, and a pane has many. So panes are mapped with window zero's bounds, and those keys are moved at the reduce.
A query that computes with a bound before its aggregate is refused for `HOP`, rather than given a second, slow path.

**Empty windows are not published.** Numbering every window would make `seq` a function of time. But a stream that is
sent last year's records and then falls idle has its watermark leap a year, which is 31 million empty one-second windows.
So windows with no state take no number, as they have no rows in the same query on the table.

**"From now" means the windows that are still open.** Starting at the log's end would make the first window partial, or
make the user wait up to two windows for one. The job reads back to the first chunk that can hold a record of an open one.

**Provisional answers have no `seq`.** `after` then means one thing, the last window seen. They are not scaled up and have
no intervals: the first part of a minute is no sample of it.

**The table of windows is made from their events,** on demand, in files of 256, 16 and 1 windows. Writing Parquet at
publication would put a second write on the path of every window, and could disagree with what clients saw. The price is
that a query on a year of minutes opens 2,000 footers.
