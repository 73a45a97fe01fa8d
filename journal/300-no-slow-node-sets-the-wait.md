# 300. No slow node sets the wait

## The question

[On 400 machines](212-the-full-load-on-400-machines.md) the p99 wait for a usable estimate was 4.9 to 5.5 s. Which of the remedies below shorten it, each by how much, and
what is the next bottleneck? Does etcd bear the full load on four cores?

One machine cannot say. Its nodes are equally fast, share no saturated store, and pay nothing for a network, and its p99 is 0.2 s. A quarter of the load
[on 100 machines](210-what-a-wide-opening-waits-for.md) gave 1.6 s, and 400 then gave 4.9 s with the same build. So the cluster has 400.

## The answer

**The p99 was 2.7 s, against 4.7 s with the remedies switched off. The goals of 1.5 s and 0.3 s are missed.** Each row is one run, in the order in which they ran, and times are in seconds.
The two full days had the same build and the same 443 asks.

| Day | Asks | Usable: median | p90 | p99 | Slowest | Slowest lookup | Longest gap: analysts'; heavy jobs' | Heavy jobs finished | Window: median; latest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold: 30 s, one rush, no stream | 155 | 0.60 | 1.5 | 3.2 | 5.2 | 6.4 | 7.2; 16 | 3 | |
| Just restarted on a new build: 20 s, two rushes, no stream | 209 | 0.76 | 3.0 | 4.7 | 6.4 | 5.2 | | | |
| **Full** | 443 | 0.61 | 1.7 | **2.7** | 4.8 | 5.9 | 26; 19 | 10 | 4.4; 15.6 |
| Full, switched off; 399 machines | 443 | 0.91 | 2.6 | 4.7 | 9.8 | 7.9 | 14; 29 | 6 | 5.2; 17.5 |
| *Entry 212: cold* | 146 | 1.04 | 4.1 | 7.2 | 10.0 | 4.1 | 5.3; 13 | | |
| *Entry 212: the better full day* | 504 | 0.52 | 2.0 | 4.9 | 7.0 | 2.4 | 15; 45 | 13 | 2.5; 6.1 |

All 1,317 checked jobs and 55 windows were right, and 96% of the first usable intervals held.

**This is one pair of days, and no remedy was measured alone.** Interruptions of our own left the cluster idle for about half of the time after its set-up. It took 473 core-hours. The second day
began just after a vacuum of the store, which may have slowed it. Two figures were worse with the remedies on, and neither was traced: the analysts' longest gap, and
the stream's acknowledgements, of which 2,038 took over 2 s, against 4. The worst of those was due in the stream's first second, after ten idle minutes. The job of 6,000 maps was not run.

The set-up is entry 212's, with etcd on four cores. Its busiest member used 0.55 cores, and sent 0.5 MB a second, against 0.85 and 1.6 before [entry 310](310-asking-less-of-etcd.md).
Hosts took 46% of one etcd machine and 48% of one store server. The build also had the smaller top-k state, and wrote a line for each chunk. It lacked the sized cuts
and the rarer checkpoints, so it still wrote 42 GB of those. Two machines were lost outside the days.

## The remedies

A warm round needs little processor time: a median of 0.01 s of mapping in all on up to 16 nodes, 0.17 s on up to 200, and 1 s on more. Spread evenly, each would take a few
milliseconds and three round trips. So nearly all of a wait is for some one node, or for a store.

| Remedy | Why | In the switch? |
| --- | --- | --- |
| A survey of loads. Busy nodes get lanes and reducers last, and pass submits on. | The same few nodes were raced all day, with twice the median's busy time. | Yes, but its pings went on. They also keep this network's tunnels warm, which otherwise delay a packet after 30 idle seconds. |
| Race once half of a round has finished, in up to two waves | Seven eighths had to finish first, which took seconds in a rush. | The half |
| Three copies of each lane, and lower levels spread over the widest one's nodes | A standby was the next member, which had the same heavy reducers. | No |
| A wide round's reducers get no lanes | They take in a slice from every mapper. | Yes |
| Nothing is mapped ahead in a round's first 3 s | One top-k job had shuffled 43 MB by its first estimate, at an opening's priority. | Yes |
| A finishing job's large slices wait for their reducer | Each fitted its window, so hundreds came unasked. | Yes |
| An opening with something to merge counts as four nodes wide | Its reducer went behind every other job's mappers. | Yes |
| A wide round's first report waits 0.2 s for the offer | One message fewer from each mapper | Yes |
| Indexes pass down a tree of nodes, and a submit does not wait for a segment's copy | Idle nodes waited 2 to 3 s for the store. | Yes |
| Preloading remembers blocks by their segment. A decoded block wakes no fetching thread. | Each version was preloaded afresh. | No |
| Openings save up their floor for 2.5 s | Refreshes took half of a slow node in a rush. | Yes. **It was then dropped**, since overdue answers fell below their floor. So the 2.7 s had one remedy that the code lacks. |

## What the slowest asks still wait for

Of the full day's 22 slowest:

| Asks | Wait | To try |
| --- | --- | --- |
| 10 | 1.2 to 2.1 s to resolve their tables, in a join with `depots`, which is listed for each query. Over the day that step took a median of 0.18 s and a p90 of 1.19 s with the join, and 0.04 and 0.08 s without. | Fewer checkpoints may relieve the store. Otherwise ask a peer to list too, since the slow listings of the cold day were mostly through one slow gateway. |
| 7 | Top-k queries, whose one to three rounds each wait for the slowest of 32 reducers. The median evaluated in 0.01 to 0.07 s, and the slowest in up to 1.2 s. | Give the first rounds fewer reducers' nodes, or race a reducer. |
| 5 | A last round on 277 to 398 nodes, of 1.3 to 1.8 s. Assignments took up to 1.1 s to arrive, and offers trailed the mapping by 0.4 s. | Pass assignments and small slices through a tree. Compiling takes 4.4 ms on each node, which is more than its mapping. |

The median ask spends 0.19 s before its job starts: 0.05 s to arrive, 0.04 s to read the catalog, 0.03 s to plan, and 0.07 s to store the plan. A narrow round then takes 0.13 s.

Twice a cut came just as a race began, and lacked 1% of its level, which cost another round. We infer that a racer's offer was counted as covering the level while the cut could not take it. It delays, and is not wrong.
