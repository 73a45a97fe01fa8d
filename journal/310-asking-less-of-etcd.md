# Asking less of etcd, and less still when it is slow

## The problem

On 400 machines an etcd of two cores collapsed, and stayed down ([entry 213](213-an-etcd-that-stayed-overloaded.md)). That entry's two remedies had not been measured.
They were not enough: the released build collapses in the same way on one machine.

## The result

`make bench NAME=etcd` runs 150 one-thread nodes, three members of etcd 3.4.23, and a stream of 32 partitions that gets 100 keyed batches a second at random nodes. Each member is held to a share
of a core, which is cut to 0.03 for 15 s. Each row is 15 s of one run, on eight cores of a machine whose load was about 100. Rates are a second, over all members.

| Each member's share | Build | Period | Cores | Renewals | Grants | Reads | New watches | Events | kB out | Batches | Windows' lag, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| | old | idle | 0.39 | 199 | 0 | 4 | 0 | 0 | 8 | | |
| | new | idle | 0.32 | 150 | 0 | 4 | 0 | 0 | 6 | | |
| 0.9 | old | steady | 1.40 | 199 | 0 | 426 | 0 | 0 | 1,471 | 100 | 1 |
| | new | steady | **0.95** | 149 | 0 | **85** | 0 | 80 | 361 | 100 | 1 |
| | old | just after the cut | 1.69 | 273 | 22 | 564 | 333 | 7,239 | 2,229 | 80 | 1 |
| | new | just after the cut | 1.02 | 103 | 10 | 136 | 1 | 2,708 | 741 | 94 | 0 |
| 0.4 | old | before the cut | 1.19 | 312 | 0 | 911 | 674 | 0 | 677 | **10** | 14 |
| | new | before the cut | 0.90 | 148 | 0 | 92 | 0 | 78 | 370 | 99 | 1 |
| | old | just after | 1.19 | 431 | 213 | 314 | 522 | 10,176 | 1,273 | 0 | 51 |
| | new | just after | 0.90 | 119 | 10 | 165 | 1 | 2,810 | 694 | 73 | 0 |
| | old | 30 to 45 s after | 1.19 | 151 | 97 | 305 | 227 | 5,464 | 793 | **0** | 82 |
| | new | 30 to 45 s after | 0.85 | 50 | 0 | 139 | 0 | 80 | 384 | **100** | 0 |

Both builds write about 104 times a second. Every record and window was right in all four runs, once the limit was lifted. The new build at 0.4 was an earlier one: it did not yet retry the write of a head or wait 2.5 s to hedge under overload.

**The runs that went badly.** Three earlier runs had 200 nodes, and etcd got only about 0.55 cores in all, since the kernel shares time among process sessions (`setsid`) and the members had one between them.
That is less than the stream needs. The new build then kept its members, and asked for about 250 requests a second, but **took no batch in the 45 s after the cut**, in either of its two runs. The old one, which had also collapsed in a fourth at 0.3 cores a member, restarted sequencers
54,000 times, took eleven cores, and left etcd unable to serve its own metrics.

## What changed

A request through etcd's JSON gateway cost 1.7 to 2.9 ms of processor time here, whatever it asked. So the number of requests is what matters. The changes were measured only together. The gains in this table are arithmetic, for 400 nodes.

| Steady load | Before | After |
| --- | --- | --- |
| Each batch listed the streams and read a head. Now a *relay* reads for all nodes. | 200 reads | 4 |
| The coordinator polled 32 heads. Now it watches them. | 160 reads | 80 events |
| A partition that was silent for 0.5 s listed all heads, which entry 213 had missed. Now it asks the relay. | most of 1.5 MB | none |
| A large cluster renews three times in a lease, not four. | 533 renewals | 400 |
| A node's readers of one prefix share a watch. | 11 watches a node | 8 |

The relay keeps the promise that no batch goes to a dropped stream: its 500 ms lease is checked after the question arrives, and the answer serves only that batch. A longer lease would have slowed every
drop and saved nothing, since a node gets a batch only every 4 s. A watch alone promises nothing about its lag.

| Feedback | Now |
| --- | --- |
| A slow request went to all three members, and each node had five spare repeats a second: 2,000 in all. Without a leader, a renewal was tried every 50 ms. | The hedge's delay follows etcd's mean delay, up to 1 s. Retries back off. There is one spare repeat in 4 s. |
| Watches followed whichever member had answered last, and all ended in a long election. | They move only if their member fails a probe while another is prompt. A broken one waits until etcd has answered something. |
| A lapsed lease was replaced by another of 3 s, and each copy of its put was an event for every node. | Beyond 50 nodes, the next lease is 3 s for each 50. The put is conditional. |
| Lapses moved partitions, jobs and watches of hints. | A member lingers while etcd is slow. |
| One slow write restarted a sequencer, which then needed several more. | The write is repeated. |
| Every waiting batch polled its partition's head five times a second. | Polls back off, and start after 2.5 s in an overload. |

The conditional put also closes a hole: a put that landed late could move a node's key to a lease that nobody renewed.

## Not done

- Renewals are now most of the requests. Longer leases at all times would cut them, but a dead node would be offered work for longer.
- Sending renewals to the leader saved only a tenth in a trial, and would load the busiest member.
- gRPC in place of the gateway was not measured. It would allow one connection for all of a node's watches.
- A sequencer writes five times a second however slow etcd is. An etcd that cannot bear that stalls its streams.
