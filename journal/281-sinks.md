# Sinks are readers with a cursor

**The problem.** A continuous query had nowhere to send its windows, so every alert needed a client that someone kept running.

## What sends

| Option | Verdict |
| --- | --- |
| The coordinator, as a step of publishing | A destination that is down would hold up the query, and its other readers |
| An option of the job, sent by a task beside its coordinator | A sink could not be added or mended without restarting the query, and would end with a cancel, its backlog unsent |
| **A record of its own, run by any node, that follows the job as a client does** | Windows are already final and stored, so a sink needs only a number |

The price is that the collector must keep an ended job while a sink awaits it, and that a plan names the job that had its name before, so that a
sink can catch up through several. A sink follows a name only among one user's jobs. Otherwise anyone could take a cancelled query's name, and write to another's destination.

## Exactly once

A transaction alone is not enough: after a crash between Kafka's commit and the cursor's write, nobody knows which happened.

| Where the position is | Verdict |
| --- | --- |
| In the last message of the topic | Others may write there too, and retention deletes it |
| In etcd, as an intent with the message's offset, checked by reading the topic | Two writes for each window, and the same trouble with retention |
| **As a consumer group's offset, committed in the transaction** | One read at the start of a session, and nothing in the user's topic |

Kafka forgets an idle group's offset after a week, so a session starts from the later of that and the cursor. Both are lost only if a node dies between the two writes
and no node runs the sink for that week. Any error ends a session, since librdkafka's distinction between retriable, abortable and fatal would buy only speed.

The simulator runs the real order of steps for three competing nodes, with requests that land after they were given up.

A message is a whole window, which is the event that readers know. One for each row would have no way to say "empty" or "failed". All go to one partition, for their order.

## Who may send where

A node can reach what its users cannot, and its Kafka login can write to streams' own logs. So topics need an administrator's leave as URLs do. The list is in the metadata
store and not an option of the nodes, so that withdrawing an entry needs no restart: it is read before every delivery. URLs are compared after parsing. Below a
prefix only unreserved characters pass, because servers differ on `%2f`, `..;` and double encoding, and listing the bad ones would never be complete.

A first version wrote a window's JSON whole, outside any account, so a large window could have taken down each node that ran its sink in turn. It is now written a slice at a time, within the budget.
In one trial on one broker, three windows of 200,000 rows each arrived whole, and 8,003 empty windows were published and committed in 8 s, each once.

## Not done

A node that stays a member but cannot reach a destination keeps its sinks. Nothing signs a webhook's body.
