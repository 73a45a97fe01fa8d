# 691. A node that alone cannot write

Three bugs had one shape: a node was heard and held its lease, but a store served every node except it. S3 [refused its clock](bugs/jobs-one-wrong-clock-on-s3.md), or it was
stuck in a write [to etcd](bugs/jobs-coordinator-that-cannot-commit-stays.md) or [to S3](bugs/jobs-cut-off-coordinator-keeps-its-last-write.md).

The rule is that work leaves a node whose requests fail, once a peer has shown that its own succeed. `store_watch` already did that for silence, so a refused clock now counts as silence.
A coordinator that is stuck in a write cannot hand over, since that is a write too. These options were weighed by reading:

| Option | Trouble |
| --- | --- |
| Abandon the write, and store a handover | It does not help if etcd is what fails. |
| Give up the lease | The request shares the stuck connection. In an outage of etcd, every node would leave. |
| Standbys watch whether each state advances | It adds reads for every job, all the time. |
| **The coordinator asks a peer, which tries a write, waits, and takes over if the state has not moved** | About 8 s. |

[Credentials that lapse](bugs/jobs-one-nodes-credentials-lapse.md) do not count as silence, since all nodes often share them, and jobs would then wait for ever. The node stands aside, but its
requests fail at once, as passing failures.
