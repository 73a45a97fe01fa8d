# Alerts that fire: empty windows, earlier windows and local days

**The problem.** A trial of daily use found three queries that were accepted and useless. `HAVING count(*) < 5` never fired when the feed died,
since a window with no records had no state and was left out. `lag(count(*)) OVER (ORDER BY window_start)` was NULL, and was later refused. And a
day was always UTC's. The options below were chosen on correctness, and were not timed against each other.

## Where the options go

| Option | For | Against |
| --- | --- | --- |
| Options of the job, such as `--empty-windows` | One spelling for SQL and programs | A name follows a running job whose *text* is the same, so a submit with another option would silently follow the old job |
| **Named arguments of `TUMBLE` and `HOP`** | The text says all that the query means | Programs need fields of their own |

The offset is a last interval, as in Flink. It was first `offset => …`, which the parser takes for the keyword.

## Empty windows

The coordinator makes them, since no reducer knows of them. Three things were harder than they looked.

- **`GROUP BY window_start` gives no row over no records**, and it is how nearly everyone writes the alert. As the query runs once for each
  window, that key is a constant, so such an aggregate is treated as keyless. My first plan patched only the first aggregate. But
  `count(DISTINCT x)` is planned as two, and only the second is keyed by the window alone. So an empty window runs all the operators above the
  map phase by itself, and any aggregate whose keys are formulas of the bounds gives its one row.
- **A job that starts before its stream has a first window near the least timestamp.** Publishing from there would never end. The plan records
  that case, and such a job begins at its first window with a record. At first it began at the stream's first watermark, which is the lateness earlier, and so fired a false alarm.
- **A watermark can jump by years**, when a load of old records ends. Skipping part of the gap would break "none is left out". Capping the target
  frontier does not bound the first jump. So an answer may publish a prefix of the windows that its cut closed, up to a thousand empty ones, and says where it
  stopped. The next cut closes the rest again, which the protocol already allowed for a successor. A story of the simulator covers it.

A `HAVING` is judged by running the query over an empty window at the submit. Reading its text would miss `max(x) IS NULL`, and wrongly catch
`avg(x) < 5`. At first only the window of the submit was tried, so an alert for working hours that was submitted at night was accepted, and never fired. Now 24 windows are, seven hours apart.
It is a refusal and not a warning, since nobody reads a warning from a job that is meant to run unwatched.

## Functions across windows

| Option | Verdict |
| --- | --- |
| Compute them when a window is read, from the table of windows | No `QUALIFY` could filter an alert, and each window would cost all its history |
| Keep more panes in the reducers | A running sum would keep every pane, and pin the log for ever |
| **The coordinator carries a few rows for each `PARTITION BY` group** | Bounded, and the ordinary window operator does the work |

A call runs over its remembered rows and then the window's own. `lag` and `ROWS` remember a tail, `RANGE` a span of time, and a running total one row
whose argument is the total so far. A count becomes a sum of ones, and a mean a sum and a count. The state is saved under the number and epoch of a
cut's last window, so the write that publishes the window also chooses the state, and a deposed coordinator's is never read.

At first every remembered group went through the operator at each window. With 100,000 groups in one window and 500 of them in each of the next twenty, a running sum
took 12.8 to 14.9 s in three runs. Leaving out the groups that a window lacks made that 1.1 to 1.3 s, with the same last answer; without the sum the job takes about 0.1 s.
That was one node on a busy machine, with our own crates lightly optimised, and the two builds were not run in turn. The rest is mostly the first window, and reading and writing all the state at each.

The state advances even if a later operator fails the window. Otherwise one zero under `n / lag(n)` would stay the previous value for ever, and fail
every window after it. A stored query has no flag for any of this in its plan, and keeps seeing one window at a time.

## Local time

An edge is the first instant at which the zone's clock reaches it. That is monotonic, so watermarks work unchanged. The window that holds a repeated
hour is longer, and one in a skipped hour has no length and is never published. For windows of a minute the repeated hour would make one of 61 minutes, so a
zone is refused below an hour, where it changes nothing else. Hopping windows had their bounds shifted by a constant, which is wrong for a day
of 23 hours: they are now replaced.
