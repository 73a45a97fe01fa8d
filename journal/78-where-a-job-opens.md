# 78. Where a job opens

## The problem

A sample's blocks were striped over all the maps, so on a large cluster each block of a first answer was on another node,
and each of those compiled the query to map a few thousand rows. The first job state listed every map, 8,192 of them on
1,000 nodes, and placing them weighed every node for each. And planning read a random block of the table, which the
coordinator almost never held.

## Lanes

Each level now has maps of its own, one for every 600,000 rows and at least four. They are given out only when the horizon
nears them. A cut is stored without its leading and trailing zeros.

| Where a lane goes | Verdict |
| --- | --- |
| To one node, by hash, as a map of the table does | Every job would open on the same four nodes. Not built. |
| To the coordinator and any three others | Every node would need every level. Not built. |
| **Each node holds one lane of each level, and a job takes the holders nearest to its coordinator** | Chosen. |

A node's lane is its seat's hash modulo the number of lanes, so a change of members moves few. Those numbers are powers of
two, so the nodes of one level are as a rule among those of the next. A node holds about 600,000 rows of each level,
however large the table.

In the simulator (`crates/sim/tests/scale.rs`), with levels of 4, 4, 8, 16, 32 and more chunks:

| Nodes | To the first answer: nodes told, job states, spans in the largest | To the second, at 64 chunks |
| --- | --- | --- |
| 4 | 4, 2, 16 | |
| 64 | 4, 2, 16 | 8, 4, 44 |
| 1,000 | 4, 2, 16 | 8, 4, 44 |

A crashed, frozen or isolated opening node made the usable estimate come after about 3 s, of which mapping is about one.
The coordinator still keeps an entry in memory for each member, and a cut in memory has a number for each map.

## Round trips

From the submit to the first estimate there were one read and three writes of the metadata store, one after another: the
catalog, the plan with its hint, the first job state, and the first cut. The rules need the cut to be stored before it is
folded, but say nothing of who maps. So the first assignments now go out while their job state is being stored. A
successor that finds no job state must not reuse what workers may have heard, so it skips the first revision, the first
epoch and the first 2^32 ids of map tasks. Only the node that created the plan takes the short cut, so there is at most one such state.

Writing the plan and the first job state together was dropped: a repeated submit could store a state for a plan that lost.

The earlier start shifted a story's timing, and a deaf coordinator then cost two timeouts. Its own worker reported to the
successor before it had been sent anything, which counted as confirming an assignment, so it was given a recompute. A
report now clears a node's absence only once the node has been sent one.

## Planning without the store

A query over a remote table is now sized from the sample's lowest level, which every node holds. A power law through the
groups seen, as is used for a block, does not suit random rows: among 16,000 of them, 9,000 groups still look new. What is
extrapolated instead is the number of equally likely groups that would repeat as often. It was tried only on the four
groupings of `tests/external/test_opening.py`. A local table is still planned from a block.

When the store was too slow for a planning sample, or the filter passed too few of its rows, a query got eight reducers.
It now gets one, unless it keeps rows or distinct values, or statistics show an integer key with a wide range. A text key
with millions of values then has too few, which costs time and nothing else.
