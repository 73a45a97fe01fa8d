# 97. Who hears of a job

## The problem

Every node watched every job's hint and every cancel. Each is written and deleted, so a job that was stopped early cost
etcd four events for each node. Eighty submits cost it 2 CPU-seconds at 400 watchers, and 6.5 at 1,000.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A few fixed nodes watch all hints | They would take over all of a dead node's jobs, and ping every coordinator. |
| A coordinator tells its standbys by message | A job whose standbys died with it needs a second mechanism, in which all nodes list the hints at once. |
| Hints keyed by their coordinator | A takeover would have to rename a key, and the store has no transactions. |
| **Sixteen shards by job id, each watched by the first four in its line of succession** | Chosen. When those lose their leases, the next four list the shard, so there is no second mechanism. |

The line of succession is now the shard's and not the job's, so a dead node's jobs spread over at most sixteen nodes.

## What else had leaned on the watch

| Reader | Now |
| --- | --- |
| A coordinator's node, to clean up after its own jobs | It remembers the hints that it wrote. |
| A node that is handed a job by one that cannot reach it | A referral, under a prefix that only that node watches. |
| A hint whose write took effect after it had seemed to fail | The nodes take turns to list all hints, one a second in the whole cluster. |
| Admission | A count of the keys, in the background of a submit, and awaited before the cluster's limit refuses one. |
| A worker, in case the job's end was lost | It reads the hint after 4 s with no new assignment. A coordinator sends one at least every 3 s. |
| Cancels | A message to the coordinator, which tells its workers. It also reads the key at a takeover, and once a second. |
| Garbage collection | It lists the hints. |
| The keeper of samples | One node watches all hints, while a build is under way. |

## Results

Watch events for a job that is submitted and cancelled, by etcd's own counter, over 20 jobs
(`tests/faults/test_cluster_size.py`):

| Nodes | Before | After |
| --- | --- | --- |
| 3 | 12 | 6 |
| 8 | 32 | 8 |

etcd's processor time was not measured again. A change of members still reaches every node.
