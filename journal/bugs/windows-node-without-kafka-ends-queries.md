# One node that is started without `--kafka` ends the cluster's continuous queries

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/external/test_node_without_kafka.py::test_a_continuous_query_outlives_the_start_of_a_node_that_has_no_kafka`

**How it showed.** A node with `--etcd` and `--store`, and no `--kafka`, as in `deploy/node.toml`, joined a cluster that had a stream. Within seconds the running query had failed for good
with "start its nodes with --kafka". That node also answered batches, and queries of the stream, with a final 400.

**Cause.** `check_logs_are_not_ahead` lets a node with no logs start. `Streams::logs` then fails permanently, which `ProgramLoader::program` takes for a dropped stream.
By reading, such a node also leaves pins behind (`continuous::release`), stalls the topics' sinks that fall to it, and as the first member purges no stream.
Giving a cluster its Kafka one node at a time passes through this state.

**Fix.** A member's entry has its brokers, and a node with no logs takes another's, at its start or when that one joins. Until then its failures to open a stream are transient.

**Cost.** A node that also lacks the credentials is like one that is cut off from Kafka. One that would have to use plain text without leave refuses to start.
