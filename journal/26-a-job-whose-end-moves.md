# A continuous job is a batch job whose end moves

**The problem.** Windows must come from the same cuts and the same recovery as batch answers, or there are two engines to
get right. But that protocol knows every chunk from the start, never forgets state, and keeps every parcel.

**How chunks are given out.**

| Option | |
| --- | --- |
| Endless shifts: each mapper follows its partitions by itself | Not built. It saves a ledger write for each round. But workers need a new kind of input, a shift can no longer be raced or counted, and partitions drift apart in a backlog, so that state grows with the gap. |
| **Milestones: when the cut reaches the end, the coordinator sets a new one** | The new chunks are orphans, and the code that mends a job deals them. Workers learn nothing new. |

A milestone is a barrier, which I expected to hurt. It costs little, because a window waits for its slowest partition
anyway, and the next round is mapped while the last is reduced. A window takes three ledger writes and one object.

Four nodes of four threads, etcd, the embedded log, eight partitions, 200,000 scans a second, one-second windows, and
`make bench-windows`. The machine's 32 cores were shared, at a load of 130 to 200. One run each:

| | Windows | From a window's end and the lateness to its reader: p50 | p99 | worst |
| --- | --- | --- | --- | --- |
| Calm, 60 s | 50 | 0.61 s | 1.25 s | 1.26 s |
| The coordinator's node killed halfway | 41 | 0.99 s | 5.17 s | 5.53 s |
| Eight queries, five-second windows, 300 s, with my tests running beside | 57 | 0.71 s | 4.31 s | 5.27 s |

In each, the windows added up to what was sent. The last misses the aim of 2 s; I did not find out how much of that was the
machine. Its four nodes held 2.4, 3.2, 3.6, 3.6, 3.7 and 3.5 GB in its six parts, ingest included.

Nine replays of those streams, which read the stream's table and parse no JSON, took 3.5 to 8.6 million records per CPU-second.

**How anything is forgotten.** My first plan was to compare labels modulo a floor, with the floor worked out from each
chunk's greatest event time. That touches every rule, and a user's digests cannot be subtracted. But if the floor is
always an earlier *cut*, no committed parcel straddles it, and it can be treated as a checkpoint that happens to be
empty. Labels stay whole prefixes, and rules 1 and 2 stay as they were. That is the base.

Nor is any chunk's time needed. Each answer says which is the last window that the state holds, so that cut can become
the base once that window is published. One candidate in the ledger is enough, and a new coordinator reads no history.

**Whose bytes count.** A deposed coordinator may wake and save a window again, and a user's reducer may give other
bytes. Making the store refuse that needs a conditional put, which not every store has. So the epoch is in the key, and
the ledger lists the first window of each epoch that published any. That list grew with each takeover, and
[has since left the ledger](55-half-an-hour-and-flink.md#what-grew-for-ever).

**What is not solved.** A chunk's number is 32 bits: thirteen years at ten a second, and then the job stops and says so.
Each cut rewrites a partition's open state, so very large state lengthens the time between provisional answers.
