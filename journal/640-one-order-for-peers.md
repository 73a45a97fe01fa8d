# 640. One order for a window's peers

A `WITH` query is evaluated at each use, and a correlated subquery copies its outer query. The optimiser leaves each copy other columns, and one
may run in stages while another runs on one node, so they met tied rows in different orders. A tester got 8,308 of 30,000 values back. The earlier
remedy added keys to the `ORDER BY` of a list of calls. That leaves a row no peers, so it could not be extended to `RANGE` frames.

| Option | Verdict |
| --- | --- |
| Evaluate a repeated plan once | Not built. One use may be sampled while the other is read whole, and filters would no longer reach the scans. It is still the only way to do less work. |
| Sort the input by all its columns | Not built. A sort gathers its rows on one node, where they must fit in 1 GiB. |
| Order the peers of every window by all of its input's columns | Not built. The copies have different columns, so it would not help. |
| **Give the operator keys for its peers, apart from `ORDER BY`** | Chosen. Frames stay as written. |

A call whose frame takes in all of a row's peers needs only its arguments as keys, so `avg(weight) OVER (PARTITION BY depot)` reads no further
column. One that counts rows needs all the columns, as before. The list of calls is now of those that need no order, so an unknown function gets one.

The keys must outlive the pruning of columns. They ride in each call's `FILTER`, which is the one part of a call that has no bearing on sorting.
After the optimiser they become the first columns of the window's input. The cost of the further sorting was not measured.

Three lists said which steps keep a subquery's order, and they disagreed. There is one now. A window that has keys of its own gets the sort repeated
above it, as `docs/sql.md` promised, though DuckDB gives the window's order there.

A wrong guess: that stored continuous queries would need the old rewriting, to keep their digest. A digest is only checked within one build.

## Frames of months

The ends of such a frame move back at a month's end, which DataFusion's search and its sliding accumulators both assume never happens. Refusing
these frames would have refused ordinary use. `operators/window/months.rs` finds each frame by binary search, and restarts the accumulator where one
moves back. It holds a partition whole.
