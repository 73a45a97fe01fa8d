# A hopping query on small nodes can fall behind for ever

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](windows-backlog-outgrows-memory.md)
- **Tests:** `tests/streams/test_catching_up.py::test_a_query_that_is_behind_computes_more_closed_windows_than_open_ones`

**How it showed.** A node of 128 MiB took 33,000 records a second, in 8,000 groups, with windows of 20 s that hop by 1 s. It published
0.8 windows a second, so its lag kept growing. The build from before that fix settled at a lag of 6 s, and a node of 8 GiB kept up.

**Cause.** Once one hop holds a record for each 4 KiB of memory, every frontier closes a single window. Each cut also computes four open
windows, so a query that is behind does five times the work. Before, its cuts grew as it fell behind.

**Fix.** A frontier of hopping windows may always close eight, or as many as overlap.

**Cost.** Such a cut holds up to twelve windows at once, and not five.

**Attacked.** A tester ran that load again, and the lag settled at 5 s, but so did that of an optimised build from just before the fix. With 15,000 groups the lag
stopped growing at 10 s, where the earlier build's had reached 23 s after a minute. Six queries of a backlog of hopping windows on a node of 128 MiB all finished, with a
peak of at most 142 MiB in both builds; a distinct count took about 10 MiB more than before, and half the time.
