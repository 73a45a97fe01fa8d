# A lone node with a slow date cuts the retention of a query that ends there to an hour

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](streams-wrong-date-cuts-retention.md)
- **Tests:** `tests/faults/test_stream_clocks.py::test_a_lone_node_with_a_slow_date_does_not_cut_the_retention_of_windows`

**How it showed.** A query was cancelled while the only node that was up had a date two days behind. Its windows were
deleted after an hour's grace.

**Cause.** A node that could not check its clock recorded a job's end by its own date.

**Fix.** The end of a continuous job is recorded only by the cluster's time, so its clean-up waits for that. A batch
job's does not wait, since it can be run again.

**Cost.** Until the node can check its clock, the ended query's retention does not start, and the node logs a warning
twice a second. The query's pin on the stream's history is released at once.

**Attacked.** By running, on such a lone node: a cancel and a second one, the list of jobs, a watch, a query of the
windows, a new query under the same name, the stream's drop and a drain. Each took under a second, the node did not
spin, and the warnings ended once a peer was back.
