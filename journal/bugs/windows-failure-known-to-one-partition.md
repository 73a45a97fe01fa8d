# A window whose records failed to map only once could be published without those records

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](windows-bad-value-ends-query.md)
- **Tests:** `crates/compute/src/windows/panes.rs::a_failure_reaches_every_partition_that_loses_rows_by_it`

**How it showed.** By reading. Killing nodes just after such a failure did not show it, in seven runs.

**Cause.** The fix for `windows-bad-value-ends-query` sent a pane's failure to one partition, though all lost its rows.
A partition can be rebuilt alone, by mapping again, and a shortage of memory need not recur. So some partitions could
lack the rows while none held the error.

**Fix.** Every partition that loses rows by a failure gets the error.

**Cost.** A failed pane has one row of state for each reducer.

**Attacked.** By running, on three nodes with three reducers: a mapper failed on one record and later took it, or the
reverse, and one node or all were killed 1 to 5 s afterwards. In six runs the window had its error or all its rows, and
the job went on. Whether the chunk was mapped again was not checked. By reading, every path that drops a pane's rows
leaves the error in the same partition.
