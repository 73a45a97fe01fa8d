# 402. The last run on 400 machines

## The question

1. With the same 40 machines cut off in the same rush as in [entry 301](301-the-merged-build-on-400-machines.md), and for longer, do openings now [go on without the store](400-what-a-lost-tenth-waited-for.md)? The p99 was 17 s, and windows were 49 s late.
2. On that entry's first two days, what do [the shorter rounds](401-shorter-wide-rounds.md) take off a p99 of 2.7 and 2.8 s?
3. Does the job of 6,000 maps and 200 reducers finish through a reducer that is killed at 80%, with its refreshes on time?

One machine cannot say. The first needs a store that hundreds of nodes saturate, and the second nodes of unequal speed whose network uses their one core. A hundred machines
have not predicted 400, so the cluster has 400.

## The answer

**On `4d997158` the p99 wait for a usable estimate was 2.2 and 2.8 s without faults, and the median 0.37 and 0.40 s. The goals of 1.5 and 0.3 s are missed.**
With 40 machines cut off, openings went on, but the slowest took 6.6 s, where the goal is 5. Heavy jobs' refreshes missed their goal every day, and windows met theirs once.
**Heavy jobs were a third slower than in entry 301.** The job of 6,000 maps finished through its reducer's death, with its refreshes on time.

Each row is one run, in the order in which they ran, and times are in seconds. A seed gives the same asks as in entry 301.

| Day (seed) | Asks | Usable: median | p90 | p99 | Slowest | Slowest lookup | Longest gap: analysts'; heavy jobs' | Heavy jobs finished | Window: median; latest | Acknowledgements: over 2 s; slowest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold: 30 s, one rush, no stream | 157 | 0.44 | 1.3 | 2.1 | 2.4 | 2.0 | 3.6; 11 | 2 | | |
| **1. Full** (3) | 443 | 0.37 | 1.2 | **2.2** | 3.3 | 2.0 | 7.3; **40** | 9 | 2.0; 9.0 | 62; 7.5 |
| **2. Full** (11) | 468 | 0.40 | 1.3 | **2.8** | 3.4 | 2.1 | 6.9; 16 | 11 | 2.4; 4.5 | 2; 2.1 |
| 3. 40 machines cut off for 55 s (14) | 471 | 0.42 | 1.3 | **5.3** | **6.6** | 9.8 | 36; 52 | 6 | 2.6; 7.6 | 717; 9.2 |
| *Entry 301 (3)* | 443 | 0.50 | 1.3 | 2.7 | 3.2 | 2.1 | 9.6; 23 | 13 | 2.6; 15.3 | 4,388; 21 |
| *Entry 301 (11)* | 468 | 0.43 | 1.3 | 2.8 | 5.5 | 1.3 | 4.8; 15 | 15 | 2.2; 4.8 | 41; 4.1 |
| *Entry 301, cut off for 40 s (14)* | 471 | 0.38 | 1.4 | 17 | 41 | 14 | 40; 70 | 6 | 27; 49 | 497; 8.8 |
| *The goal* | | 0.3 | | 1.5 | 5 around a fault | 5 | 10 | | latest 5 | |

No job failed. All 1,616 checked jobs and 86 windows were right, and 96% of the first usable intervals held. Five of 90 analysts still waited for an exact answer when day 3 closed.
No machine was lost by chance, and etcd used at most 0.71 cores over a day. It took 203 core-hours.

**Not run:** a third day without faults, and the day with a killed and a frozen coordinator. No change was measured alone, and the build has many besides those of entries 400 and 401.

## What differed from entry 301, besides the engine

- **The analysts leave a silent node after 2 s**, as the real clients do, and not after 5 s. Seven asks of day 3 met two such nodes, so with the old analysts its p99 would have been about 10 s.
- The machines were other ones. Their hosts took 10% of their time, against 11 to 12%. The sample's seed is random too.
- Kafka's brokers had two cores, since one was saturated. That probably explains day 1's better acknowledgements.
- The cut lasted 55 s, and its healing ran into the second rush. It followed two full days and not four, on 400 machines and not 399. The stream and heavy jobs started 23 s before the analysts.
- Each day began as soon as the last had ended, and the cold one as soon as the samples were built.

## What the slowest asks waited for

This profile comes from the clients' events, the nodes' logs, and each machine's load by the second. The build had no tracing.

On days 1 and 2, 51 of 911 asks took over 1.5 s, against 73 in entry 301. Over both days the p99 was 2.64 s against 2.72, so **no gain in the p99 is shown**. The median fell from 0.47 to 0.39 s.

| Medians, in seconds | Asks | Until `started` | From then to the first estimate | From then to a usable one | Top-k queries | Needed over 1% of the rows |
| --- | --- | --- | --- | --- | --- | --- |
| All | 911 | 0.13 | 0.10 | 0.08 | 89 | 250 |
| Over 1.5 s | 51 | 0.20 | 0.33 | **1.29** | 25 | 38 |
| Over 2.5 s | 11 | 0.20 | 0.71 | **1.98** | 7 | 10 |

- **The second round is the wait.** It was the longest part of 48 of the 51. The other three waited longest to start, and two of those were joins, at 1.7 and 2.2 s.
- **It meets saturated machines.** 34 of the 51 came in a rush, and 45 raced a mapper. Two thirds of the raced machines were under 5% idle in that second. On average the node had 34% of such a machine,
  the rest of it, with the network's tunnel, 32%, and the host 22%. The answer came a median of 0.57 s after the last race. These records cannot divide that between mappers, reducers and the coordinator.
- **One rush set day 2's p99.** A third of the machines were saturated in its first seconds, against 3 to 12% in the other three rushes. It held five of the day's seven slowest asks.
- **Skipping the whole sample's round worked.** The question that reads nearly all rows took a median of 1.5 s, against 2.6, over 12 asks each.
- **Choosing reducers by their load shows no gain on the worst top-k question.** It needs 12.5% of the rows, and took a median of 2.4 s, against 2.0, also over 12 asks each. It was six of the 11 slowest.

Over a day the machines were 44% idle, so the cluster has the processor time. What is left to try is entry 401's tree, or an answer that does not wait for a round's last nodes.

## With 40 machines cut off

The cut began 0.3 s before the rush, and took 3.7 s to apply. Healing began 55 s later, and took 9.1 s. **Openings no longer wait for it.** Of the 217 asks that waited or came during the cut,
the median took 0.45 s, and all were usable before the healing, except two that came 0.2 s before it. Over the day, 17 asks took over 3 s:

| Asks | Usable after | Waited for |
| --- | --- | --- |
| 2 | 6.0 and 6.6 s | They were in a wide round as the cut fell. One lost its coordinator. The other lost three reducers' nodes, was told so at 3.1 s, and had its next estimate 3 s later. |
| 8 | 3.1 to 5.2 s | Their clients tried nodes that were cut off. Seven tried two, and started after 4.2 to 4.6 s. The jobs then took under 1 s. |
| 7 | 3.8 to 6.3 s | They came in the second rush, while the network was partly healed. Six took over 3 s to start. |

Exact answers still suffer. Their median was 17 s, against 4.6 and 4.9 s without faults. The cluster fetched 69 GB from the store, against 22 GB on day 1, and repeated 16,746 requests, against 4,874.

## A reducer killed at 80%

The job of 6,000 maps and 200 reducers ran alone. It was usable at 1.2 s. From about 5 s a pause point held it, with 26,806 of about 33,500 chunks mapped, by the nodes' counters.
At 7.8 s a reducer's node was killed, and the hold ended. The client was told 0.6 s later, had an estimate 2.7 s after the kill, and the exact answer 3.9 s after it.
One partition was rebuilt, and 62 chunks were mapped again. The longest gap was 4.5 s, which includes 1.8 s of the hold.

**The 80% is of the mapping.** The last estimate before the kill rested on only 1.6% of the rows, so this does not show the loss of a reducer that has answered on 80%.

## The other misses

| Miss | Seen |
| --- | --- |
| Heavy jobs were slower | On days 1 and 2, 20 finished, in a median of 47 s, against 28 in 36 s. They were queued for less of their time, 19% against 26%, and the machines were more idle, 44% against 38%. So they seem to wait more, and not to compute more. That was not traced. The first suspect is [the smaller floor on a wide job's cuts](410-refusing-by-cost.md#cuts-on-hundreds-of-reducers), which shows no gain in their gaps either. |
| Heavy jobs' refreshes | Days 1 and 2 had 15 gaps of over 10 s. In ten, the job said that its next answer took long to compute. In five, a reducer had been moved, with no fault. |
| The gap of 40 s | Four nodes' reducers were moved as slow or starved. For 25 s, through a rush, each look at the job then found 18,000 to 26,000 chunks left, spread over more than 380 nodes. So no one node held it. It mapped 14,333 chunks again. |
| Day 1's window of 9.0 s | One partition's sequencer stalled, and another node stood in about 5 s after the slowest acknowledgement was due. The sequencer's machine was mostly idle. The cause is not known. |
| The samples took 335 s, against 288 | Not traced. |

Twice the store did not answer the deletion of a dropped stream's files within 80 s. Entry 301's logs have failed collections too.
