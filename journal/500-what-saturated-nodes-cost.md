# 500. What saturated nodes cost an opening

## The problem

[On 400 machines](402-the-last-run-on-400-machines.md) the p99 wait for a usable estimate was 2.2 and 2.8 s, and the second round was most of it. Entry 401 blamed the messages, and proposed a tree.
We set the traces of [entry 300's run](300-no-slow-node-sets-the-wait.md) beside each machine's load by the second.

- **Messages are seldom late.** Of 2,927 announcements of a cut, 41 reached their reducer over 60 ms after the round's median, and 9 over 100 ms. There is no bump at TCP's 200 ms, which was our first guess.
- **Work is late, on saturated nodes.** Of the same evaluations, 76 took over 100 ms. All 17 that took over 250 ms were on machines under 5% idle. In the slowest, the round's median reducer took 35 ms, and one took 1,174.
- **Heavy jobs saturate them.** On entry 402's days, 100 to 330 machines at once were saturated for stretches of 10 s. A heavy job has reducers on 200 to 298 nodes, and takes those that are not busy. So the nodes that an opening
  chooses as lightly loaded are the ones that the next heavy job floods. A reading that is 20 to 50 s old cannot foretell that.
- **A wide round is mostly overhead.** The quicker half of mappers spent 2 ms on their chunks, and 4.4 ms compiling. Each then sent a slice to each of up to 33 reducers: 11,500 calls for one top-k round.
- **A saturated coordinator costs 0.2 to 0.4 s**, against other asks of the same question when as much of the cluster was saturated. That was 18% of entry 402's asks.

## The changes

**Their effect on 400 machines is not known:** [the run that was to time them](502-openings-on-400-machines-again.md) failed.

| Change | Why | By itself |
| --- | --- | --- |
| A level's lanes form 64 or 128 bundles on 400 nodes. | Three copies of each lane were cached already. Lining them up costs a quarter more cache for the top levels, and all copies are then in use, so a racer finds its columns decoded. | By count, the widest round has 128 mappers instead of 280 to 360. |
| A fifth of the nodes are reserved. Jobs with many reducers take them last, and openings first. | What a node sends is under its scheduler's control. What hundreds send to it is not. | Not measured alone. A fifth leaves a job of 298 reducers some 20 nodes to avoid. |
| A node that has been saturated for half a second passes submits to a reserved one. | A node's own load is the one reading that is fresh. | Not measured alone. |
| A state that called for 12 to 64 reducers gets 12, unless each would receive over 256 MiB. | Of 24 exact top-k answers, 23 shuffled 80 to 700 MB, through about 32 reducers. | By count, 1,500 calls in that round, with the bundles. |
| A usable job waits a second before it widens, if the median node is 15% busy. | The wait had depended on its own node's queue, which is mostly empty. Three quarters of analysts stop there, after 400 nodes have compiled their query. | Not measured alone. It delays the other analysts' exact answers by up to a second. |
| After a lull beside wide jobs, openings go before every batch job's floor for 0.5 s. The relief thread starts one at once, and the shuffle thread keeps out of its way. | Overdue answers, refreshes and finishing leave openings 30% of a saturated node's thread. Entry 300's longer savings did the same, but also in a lasting overload. | See below. |

The burst was timed with 18 nodes on four cores, four heavy jobs, and 43 asks in 16 s. The machine had other work, and no heavy job's answer was ever overdue there.

| Usable, in seconds | Median of each run | p90 of each run |
| --- | --- | --- |
| No burst | 0.49, 0.55, 0.64, 0.41, 0.36 | 0.93, 1.01, 1.94, 0.78, 0.87 |
| Before the floors | 0.42, 0.46 | 0.89, 0.98 |
| And the relief thread | 0.48, 0.47 | 0.95, 0.89 |
| And the shuffle thread, as kept | 0.37, 0.42, 0.42, 0.53, 0.37 | 0.61, 0.80, 0.79, 1.06, 0.99 |
| And openings preempt each other after 80 ms, not 10: dropped | 0.46, 0.40 | 0.88, 0.97 |
| And the compute thread waits while the relief thread has an opening: dropped | 0.39, 0.41, 0.41 | 0.92, 0.88, 0.78 |

**That gain is within the noise.** There the kernel's queue is the wait: 3.7 ms of compiling took 40 ms.

## Options that were not taken

- **A tree.** Bundles remove two thirds of the messages with no further hop, and no inner node to wait for.
- **An answer without a round's last lanes.** A lane is a few stretches of a sorted level, so leaving it out drops whole groups or days, and a lane is slow partly because it has many rows that qualify. It would not help with a slow reducer either.
- **64 bundles for every level.** That doubles what nodes preload, and six copies take twice as many asks to warm. A cold chunk takes 5 to 9 ms, and a warm one 0.9.
