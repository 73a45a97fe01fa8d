# A job opens on only the nodes that hold its first blocks

**The problem.** An estimate is usable after about a hundred blocks, whatever the table's size ([08](08-estimator.md)).
But a job began by sending its plan to every node, and each loaded the query, mapped at the highest priority, and sent a
parcel at every round. On 400 nodes that is 400 loads and some thousands of slices into one reducer for each query, and
80 analysts multiply it. We found this by reading the protocol, and changed it before we had hundreds of machines. **So
there is no measurement of the old way at that size.**

| Option | Verdict |
| --- | --- |
| Give the first rounds to a small crew | They would read other nodes' blocks from the store: some 200 MB a query, cold. |
| Draw the first rounds from the crew's own blocks | The cheapest, about 16 nodes a query. But the sample is then in two phases, and the intervals would miss the variance of the first. Not built. |
| Keep the order, and tell only the nodes that hold its first blocks | Chosen. The estimator is untouched. |

The ledger has a *horizon*: 128 chunks at first. All shifts are dealt at once, but only nodes with a chunk below the
horizon get orders, and each sends once. A rough answer moves it out fourfold, as do two seconds without one. It is
lifted by a good answer, or once there are four chunks below it for each node. A cluster of up to 32 nodes never has one.
In the simulator a first estimate now maps exactly 128 chunks, on 100 nodes or on 1,000.

After that, a refresh asks at most 48 nodes, those that hold the most. Nobody else sends until they are done.

**Two things that would have emptied every cache.** A job had 15 maps for each node, so the death of one node gave every
block another map. The number is now a power of two. And maps were dealt evenly among those that had chunks, so a
narrow filter moved the rest. All are now dealt.

**A fault test failed on the way.** With its draws shifted, one story had a gap of 11.6 s: a mapper could not reach a
reducer, and the healthy reducer was moved at 90%. The more senders, the likelier that is. Now a mapper that alone cannot
reach a reducer is given up instead.

The waits on real machines are in [`docs/performance.md`](120-earlier-measurements.md#hundreds-of-machines).
