# `--since 1h` skips windows if the node that takes the submit has a fast clock

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](streams-lone-clock-believed.md)
- **Tests:** `tests/faults/test_stream_clocks.py::test_since_is_counted_back_from_the_clusters_time`

**How it showed.** One node of five was two hours fast. A query that was submitted there with `--since 1m` published
none of the windows of 30 fresh records, and no error. At the other nodes it published all.

**Cause.** The span was counted back from that node's own date.

**Fix.** It is counted back from the cluster's time.

**Cost.** A node that cannot check its clock answers such a submit with 503, as it does batches.

**Attacked.** By submitting with `--since 1h` as soon as a node was up: a cluster's only node, its second, one that came
back alone, and one whose peer was frozen. All were accepted. Only a lone node with a wrong date refused, and it still
took `--since start`.
