# A node that is starting exits if etcd is away for 20 s

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** [the twenty-first auditor](../audit/runs.md#21-the-build-of-0c887f08-on-free-cores)
- **Tests:** `tests/faults/test_starting.py::test_a_node_waits_for_its_clusters_etcd_but_not_for_a_mistyped_one`

**How it showed.** All of etcd was killed for 30 s just as the nodes were started, and one exited with 1. After a power cut, so would every node that came up well before etcd.

**Cause.** Each step of a start was retried for 20 s, whatever had failed. That limit was there for a mistyped address, whose error did not even name the address.

**Fix.** A step's 20 s now count only from the end of the metadata store's last outage (`node/src/cluster/starting.rs`). Only the first contact can give up. It does not if
the shared store has a record that some node has started with the same addresses.

**Tried.** A record in the node's own folder was rejected, since a new container or a new disk has none. Always waiting was rejected, since `cluster up` and a service manager
should report a mistake.

**Cost.** One more read of the shared store at each start. A node whose etcd has been taken away for good waits for ever, and says so every 10 s.
A shared store that is away for over 20 s still ends a start.
