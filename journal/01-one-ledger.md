# One ledger, and messages that state everything

**The problem.** A job must survive the loss of any node, the coordinator included, with messages lost, repeated and
late. The usual shape is a conversation: *assign*, *ack*, *offer*, *commit*, *fold*, *rewind*, *reassign*. Each message
then needs its own answer to "what if this is lost, or comes twice, or comes from the last coordinator?", and the
product of those cases is where exchanges go wrong. This was decided before there was anything to measure, so the
reasons here are arguments; the simulator and the fault test are the evidence.

**What we chose.** Every decision about a job lives in one stored record, the ledger: the cut, where each partition
lives, and who maps what. The coordinator changes it, stores it by compare-and-swap, and only then tells anyone.
*Orders* are a node's view of a stored ledger, and a *report* is everything that a node has to say. Neither is ever a
difference, so the newest is enough.

- Rules 4 and 5 are one line each: nothing is sent while a write is pending, and a write names the version before it.
- A deposed coordinator can only repeat stored ledgers, which were true. Workers need no fencing logic at all.
- Starting a job and mending one are the same function: compare the ledger with what should be, and fill the gaps.
- The metadata store needs only single-key compare-and-swap, which made a lock-free embedded store possible.

**Options that lost**, none of them built:

| Option | Why not |
| --- | --- |
| Store only the cut; a new coordinator deals the maps out afresh | Every node loses its uncommitted work. When state is large that is a large share of all the work done, because nodes then send seldom. |
| Mutable cursors: "rewind map 7 to chunk 12" | A late order and a parcel in flight can cross. Immutable *shifts*, which are only ever committed or withdrawn, cannot. |
| Workers elect a new coordinator when the old one is silent | Across a partition whose sides both reach etcd, they depose each other for ever. Only a lost lease, or the coordinator's own resignation, moves a job. |
| Resend slices on a timer | It floods exactly the reducer that is slow. A delivery is a call that always ends, and only a failed one is repeated. |

**What it costs.** The ledger grows with the maps, by a few bytes each, and is written at every refresh. That has not
been measured against etcd with 80 jobs of 6,000 maps. If it is too much, shifts can name maps alone, since their ranges
follow from the cut.
