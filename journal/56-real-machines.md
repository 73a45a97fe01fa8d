# Real machines, and their power cut

**The problem.** Every fault so far was struck on one machine. A killed process leaves its page cache behind, so nothing
had shown that an acknowledged write is on a disk. And Ray had never run with S3 or Kafka, or on machines of its own.

**The stage.** 26 virtual machines, whose traffic goes through tunnels that use their own cores:

- 16 of two cores, with nodes from `cluster up --ray --tls`. They were ready in 14 s, the binary's journey included;
- three etcd members, and three Kafka brokers with Kafka's own timeouts, on one core each;
- three SeaweedFS servers, with two copies of each byte, `-fsync`, and an etcd of their own. They held the tables, the shared
  store and the stream's table. With no load balancer, a third of the nodes knew each server;
- one for Ray's head and the clients. Traffic to etcd, Kafka and the store was plain text.

A power cut here kills a machine's programs, and drops what they had not synced.

**The load** is [`chaos.afar`](../tests/faults/chaos/remote.py): the fault test's own clients, record and checks, with no nemesis. Four
clients ask in a loop, two of them the main job on ten million rows, made costly enough to keep the nodes' cores full. Eight
senders give a stream about 600 records a second, for a tumbling query, a hopping one and a user's program. So this
tests answers and not throughput. No job writes an `--output`.

## One part at a time

**Every promise held**, in the only run. In ten minutes there were 676 jobs (635 exact, 41 stopped by their clients, none
failed), 3,661 answers, and 2,093 estimates recomputed by DuckDB. Of 355,992 acknowledged records, none was lost or
doubled, though 2,621 batches were sent more than once. The 1,719 windows were received 8,683 times, and each was DuckDB's.

The longest waits, in seconds. A window's is counted from its end and the lateness; its median was 1.0.

| Fault | For | The main job's refresh | An acknowledgement | A tumbling window |
| --- | --- | --- | --- | --- |
| None | | 3.7 | 5.3 | 2.0 |
| Power: the node that coordinates every continuous query | 20 s | 5.0 | 0.4 | 1.7 |
| A node's machine is destroyed | ever | 3.8 | 5.3 | 2.2 |
| Power: etcd's leader | 15 s | 3.3 | 5.8 | 2.2 |
| Power: a store server | 15 s | **18.8** | 7.9 | 12.0 |
| Power: all three brokers | 8 s | 3.1 | 25.5 | 24.2 |
| Five nodes, an etcd member and a broker are cut off from all but the clients | 30 s | 4.4 | 13.6 | 8.2 |
| 50 ms each way between all machines | 45 s | 4.7 | 6.8 | **11.5** |

Senders pick nodes at random, and wait 2.5 s for one that is gone. That is the 5.3 s after the machine was destroyed.

## Everything at once

With two copies, one server's power cut proves nothing about syncing. So a second run cut one node, then all store servers,
then all of etcd, and then all 25 machines within four seconds.

### The store came back without its index

**That run failed.** All 16 nodes returned, but for four minutes no window came and four jobs stood still, of which two gave up.
SeaweedFS had no such needle on either replica. We guessed that its S3 gateway ignores `-fsync`, and were wrong. Its
*deletes* are not synced, so the first cut left a volume with a tail of zeros, and that volume was opened read-only. For that it
writes a sorted index, unsynced. The second cut emptied this file, and its date then passed for proof that it was good.

With those files deleted, the nodes went on unaided, and the stream's table matched its counts with no id twice. The harness
now deletes them at each start, and [Operations](../docs/operations.md) says to. Nothing in Firstlight was changed.

### The same faults again

With the same build, seed and times, **every promise held**: 285 jobs and none failed, 1,601 answers, 830 estimates
recomputed, 247,875 records, and 798 windows. Once the machines ran Ray again, the keeper brought back every node at its old URL.

| Power is cut to | For | A refresh | An acknowledgement | A window |
| --- | --- | --- | --- | --- |
| Nothing | | 4.3 | 0.9 | 3.3 |
| One node | 10 s | 3.7 | 1.2 | 1.3 |
| All store servers | 2 s | 21.2 | 0.1 | 20.3 |
| All of etcd | 5 s | 5.4 | 4.5 | 5.1 |
| All 25 machines | 6 s | 31.1 | 25.1 | 26.7 |

These include the time that the servers took to start. The machine of Ray's head and the keeper was never struck.

## What was wrong in Firstlight

The runs found no wrong answer. These two were found by reading the launcher beforehand, and `test_ray.py` now holds them.

- **A node on Ray could not be kept to known ports**, and the exchange's changed at each start. Now there is `--ports`.
- **The launcher believed its own files.** It kept a binary or a port's file if one was there, but had not synced them, so
  a power cut could leave a machine that never starts a node again. Syncing would do; but they are needed only after a reboot, so
  it is simpler to write the binary afresh, and to draw the port from the node's name.

## What is still slow

- **Delay multiplies.** At 100 ms a round trip, a cut took 2.3 s, and a window reached its reader about four cuts late. That stayed
  level, so it is a chain of round trips and no backlog. We did not find out how many are the store's. Keep a cluster in one region.
- **A node that cannot reach the store keeps its roles** while it retries, which we take to be the 18.8 s above. Put a load
  balancer before the store.
- **After a restart of all nodes, one took over all eight jobs.** Nothing spreads coordinators out again.
