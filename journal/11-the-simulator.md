# The simulator, and what it found

**The problem.** The protocol had been argued for and never run. Real processes can be put through a few hundred faults
an hour, and a failure among them does not replay.

**What we built.** `crates/sim` runs the real `Coordinator`, `Worker` and `Floor` in virtual time, at about 2 ms of CPU
a seed. Three choices made it useful:

- Data is the multiset of chunks that were truly merged, never the label. A checker that read labels would agree with
  the protocol by construction.
- One seed in five, of those with three nodes or more, has a fault that never heals. A protocol that merely waits passes
  every test in which all faults end. Bugs 1 and 6 needed this.
- Scripted stories hold it to *costs*. The seeds' deadline is generous, and missed every bug from 8 on.

## Bugs

None made an answer wrong. All were of liveness or of speed.

| | Found by | What happened | The fix |
| --- | --- | --- | --- |
| 1 | seeds 115, 231 | Across a one-way partition, nodes that got no orders still reported, and were trusted for ever | A node is heard only as far as it confirms orders |
| 2 | 38971 | A shift failed while the coordinator was holding back; its chunks were never dealt again | Count the orphans at every poll |
| 3 | 39683, 162764, 187590 | A deposed coordinator with nothing to write never met the fence, and kept its node from adopting the job | Write at least every 3 s |
| 4 | 425138, 433462 | A raced shift commits only whole, so its first parcel held a full node's room for ever | With no room, a straggler drops out |
| 5 | 514734 | A refill dealt to the only node in reach stayed there when ten came back | Judge it against all who could share it |
| 6 | 382253 | Once every node was shunned, blame steered nothing for 30 s | Pardon the others |
| 7 | reading; now stories | Nothing took a refill from a slow node, or moved a slow reducer during a recovery | Both are watched |
| 8 | story | A mapper that turned slow was judged by its average: a job of 22 s took 77 s | Pace is that of the last 32 chunks |
| 9 | story | Clean runs had races, and helpers that had been idle looked stalled | The same, and the usual patience |
| 10 | story | A mute coordinator stopped refreshes for 21 s | Doubt a silent collection; resign after 2 s, not 4; do not wait for one that resigned |
| 11 | story | One slow keeper held a rebuild up for 2 s | Pass over the last few |
| 12 | 1,000 nodes | Partitions moved to nodes about to be found dead: 26 rebuilds for 21 losses | Overdue nodes are the last choice |
| 13 | 1,000 nodes | A poll took 8 to 11 ms, and folding took over half of all CPU: both were quadratic | Find the usual pace, and rewrite labels, once |

One is in the node, not the protocol: a node that reached the store but not the coordinator kept its clients, who saw
nothing for up to 21 s. The model's clients now leave such a node after 1.5 s, and the gaps below assume that.

**Wrong guesses.** The first fix for 3 retired a coordinator that heard of a later ledger; the first million seeds had
zombies that heard of none. The first fix for 8 judged pace from reports milliseconds apart. And 150,000 seeds were not
enough: 4, 5 and 6 took a million.

**Checks that were themselves wrong.** The model did not cancel computing when a job ended, as a node does, and so
reported leaks. A story demanded a refresh within 10 s while all of a job so far was mapped again on six nodes, which
takes 7 s after 2 s of silence; it now compares a slow node (10.3 s) with a dead one (10.2 s). And a clean run was to have
no race or move even with one huge block or partition, but from outside those look like a slow node: a block of 10 s is
raced at most once, and a partition that takes 10 s to evaluate is moved at most twice. One that takes 2 s stays.

## Results

**Seeds 0 to 999,999 pass:** 3.85 billion steps and 2.59 million faults that struck a running job, in 30 minutes of CPU.
The two millions before that failed 25 seeds and 2. Stages were added to the protocol afterwards; with them, 100,000
seeds have been run, and pass.

`scripts/break-rules`, with the seeds of 10,000 in which each check was the first to fail:

| Rule broken | Promise 1 | Promise 2 | Promise 3 | Progress |
| --- | --- | --- | --- | --- |
| 1. Disjoint | 1,614 | 7,535 | | |
| 2. Label equals cut | 866 | 2,303 | | |
| 3. Same cut | 15 | 156 | | |
| 4. Write ahead | 1 | 9 | | 52 |
| 5. Fence | 423 | 3 | 19 | 13 |
| 6. Reader's floor | | | 624 | |

A floor that only ignores the stored cut was caught in just 1 seed of 10,000, so the patch breaks it more plainly.

The longest wait for a refresh, in virtual seconds, over 20 runs of a 22 s job on eight nodes. In brackets, with 30% of
kept runs and checkpoints lost. All are under 10 s, but many miss the aim of 5 s.

| Lasting fault | Coordinator | Reducer | Mapper |
| --- | --- | --- | --- |
| Crash | 4.9 (8.9) | 2.4 (8.0) | 2.1 (2.2) |
| Freeze | 5.8 (8.9) | 2.5 (8.0) | 2.1 (2.2) |
| A hundred times slower | 5.5 (5.6) | 5.4 (5.4) | 2.3 (2.4) |
| Cut from the store | 4.8 (8.8) | 1.4 (1.3) | 1.5 (1.5) |
| Cut from the nodes | 8.1 (8.2) | 2.5 (8.0) | 2.2 (2.2) |
| Mute | 7.2 (9.3) | 2.5 (8.1) | 2.1 (2.1) |
| Deaf | 8.0 (8.3) | 3.7 (9.3) | 2.4 (2.4) |
| Cut from one node | 3.5 (7.0) | 3.4 (5.5) | 2.4 (9.8) |

- Losing one node of sixteen at 80% of a minute's job: at worst 1.02 times as long.
- With 5% of reducers frozen or slowed, mapping kept 95% of its pace in its worst second.
- A reducer that died at 80% of 6,000 maps and 200 reducers, on 1,000 nodes: one rebuild, 999 fetches, a gap of 2.1 s.
- There, on a shared machine, a report cost the coordinator 0.4 to 0.9 µs and a poll 0.6 to 1.4 ms, at most 38 ms. A poll is
  linear in nodes and maps, so it must follow a batch of reports, not each one. Dealing maps is still maps times nodes.

## What it does not model

The node's own code: drivers, adoption and streams are models of it, so the fault test must check the real ones. Bytes:
no bandwidth, memory or disk sizes, damaged data or lost combining; room is only there or not. Other jobs. Retried
submits. Clock jumps, other than a freeze. A shared store that fails apart from the metadata store, or loses a result.
Nodes that join anew. Streams, and jobs of several stages.
