# 88. One gate before each outside service

**The problem.** One query on an unread column ended all service. `make bench NAME=overload` shows it on one machine: 16
nodes, a real S3 server behind a proxy that serves 100 requests a second in order of arrival, and one warm query a second.
The machine had 32 cores and a load of 70 to 210 from other work, so the waits are upper bounds. Each figure is one run.

| | Before | With the gate |
| --- | --- | --- |
| **One cold query of 3,000 reads.** It ends | in failure, after 173 s | right, after 31 s |
| Requests that the store got meanwhile | 20,137 | 3,095 |
| Warm estimates meanwhile: median; failed | 205 s; 3 of 86 | 0.23 s; none |
| Warm exact answers meanwhile: median; failed | 206 s; 3 of 87 | 0.54 s; none |
| Warm estimates 10 s afterwards | 107 s | 0.10 s |
| **63 cold queries, at four times the store's capacity.** Failed, or no answer in 150 s | 60 | none |
| Warm jobs from then on that failed, or had no answer in 150 s | 135 of 136 | none of 90 |
| The store's capacity that went to reads which finished jobs needed | 2% | 90% |
| Warm estimates in the first 10 s afterwards; before the load | none; 0.09 s | 0.16 s; 0.08 s |
| **The store refuses everything for 60 s.** Requests that it got | 8,758 | 1,199 |
| Warm estimates meanwhile: median | 44 s | 0.20 s |
| A cold query that was sent as the outage began ends after | 87 s | 62 s |

A second run, with the new failure detector and pacing merged, gave 31 s and 97%; no failure and 88%; and 0.17 s.

In the second scenario the old build opened so many connections that the benchmark ran out of its 20,000 file descriptors,
which accounts for 44 of its failures. The outage has [a slow case](89-a-warm-query-needs-no-store.md#what-is-left).

There were four loops. A node put hundreds of requests in the store's queue, where nothing could overtake them. Every one
was hedged after a second, and each copy was retried ten times by the library and again by us. Requests outlived their job.
And a warm job's blocks needed a fetch permit even when they were cached, so it queued behind the cold job's.

## Where the gate sits

| Place | Why not, or why |
| --- | --- |
| Around each of our calls, as hedging was | It misses writes, and a failed page repeats a whole listing. |
| A wrapper of `ObjectStore` | Pages and parts are hidden inside the library's calls, so we would write those again. |
| **Below `object_store`, as its HTTP client** | It sees every request, and a failure repeats only that one. |

The library's retries are off. A request that is signed for one server is valid at another if it keeps its `Host`, so
failover needs no second client. HDFS has no such layer, so its reads and listings pass the gate as calls, and its writes
do not. A request's urgency travels as a task-local. The library sends an upload's parts from tasks of its own, which lose
that, so those count as bulk traffic by their size.

Callers such as `retry_transient` still repeat whole steps, for 20 s. The gate takes 45 s to give up, so the two never multiply.

etcd keeps its own hedging loop, since a write must learn whether a copy may have taken effect unseen. The loop now passes
the gate, and pays for copies from its budget. Commits and leases go round the limit: each job has one commit at a time and
each node one lease, so they are bounded already. Kafka has a gate for each partition, for appends only. librdkafka's own
resends stay, because they are how it follows a leader. We have not measured either gate under overload.

## The limit

We took Swift's shape: scale the limit once a round trip towards a target delay, lower the target as the limit grows so that
nodes converge, and pace when the limit is below one. A round is judged by its least delay, as in CoDel, so that outliers and
a busy client do not count. The policy is a state machine, and its tests run many copies against a modelled queue.

**Our wrong guess was the base delay.** We first took the least delay of the last 10 to 20 s, so as to follow a store that
becomes slower. Under a standing queue each node then learns a different base, and those with the higher take all. With 16
nodes sharing 8,000 answers, one got 7. A job waits for its slowest node, so that would be a collapse of its own. Now the base
is the least ever seen, and creeps up at a fixed 5 ms a second while it holds requests back.

| Nodes, on a modelled store of 400 a second | Answers in 20 s | Fewest and most for one node | Longest delay |
| --- | --- | --- | --- |
| 1 | 8,000 | | 0.16 s |
| 16 | 8,000 | 457; 535 | 0.39 s |
| 400 | 8,000 | 8; 463 | 0.81 s |

At 400 the store is kept busy with fewer requests in flight than there are nodes, but the shares are uneven. The price of the
slow creep is that a store whose delay jumps by a second, for good, is underused for about three minutes.

A review found that every commit and lease began a pause for the other requests, though it obeyed none itself. With a
modelled delay of 0.7 s and one commit a second, no read was sent in 20 s. They can now only shorten a pause.

## Hedges

A request is hedged only once a later one has overtaken it, as TCP's RACK finds a loss. In a queue nothing overtakes, so an
overload causes no hedges. If all is silent, one probe goes out at doubling intervals.

At first only reads were hedged. After 100 s in which the store swallowed every request, a waiting result then took 11.6 s
more, until its connection timed out. So small writes are hedged too.

A budget of only a tenth cannot serve a node that sends little, nor a store that fails three requests in ten, as one of our
tests does. So there are ten spare repeats a second besides. They cannot become a storm: a retry must pass the limit too,
and that falls to one request in 2 s when over a third fail.

## A node that is cut off

A node cannot tell by itself whether it or the store is at fault. If it gave up its roles in a general outage, work would
leave the caches that can still serve it. So it asks two peers to probe the store, and stands aside only if one of them gets
an answer and it then gets none. It uses the notice that draining uses, so the protocol needed nothing new. In the one log
that we read, the notice came 2.9 s after the node's requests began to stall, and the job ended 0.3 s later.
