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
nothing for up to 21 s. Such a node now asks through another, and then ends the stream.

**Wrong guesses.** The first fix for 3 retired a coordinator that heard of a later ledger; the first million seeds had
zombies that heard of none. The first fix for 8 judged pace from reports milliseconds apart. And 150,000 seeds were not
enough: 4, 5 and 6 took a million.

The seeds of 3 to 6 were kept as a test, but a seed tells another story once anything changes. Each is now a story by hand
(`regressions.rs`), and each was seen to fail with its fix taken out.

## Checks that were changed after they failed

Someone who had written none of this reviewed each change, and asked whether the new check was as strict as the old.

| The change | Verdict | Now |
| --- | --- | --- |
| The model did not cancel computing when a job ended, and so reported leaks | Right: a node does, between pages. A user's chunk stops only at its next pause, which the fault test must check. | Kept |
| A refill with a slow node took 10.3 s, so its limit of 10 s became "within 1 s of a dead node" | **Looser** | 10 s again, for both, in 100 tellings and not 10. The system was fixed: 9.8 s. |
| A partition that takes 10 s was never to move, and then at most twice | The first was wrong: until it has been as slow elsewhere, it looks the same as the slow reducer that another story must move. But that forces one move, not two: **looser** than need be. | At most once, with no race or takeover, and few chunks mapped twice. The system was fixed. |
| A block that takes 10 s was never to be raced, and then at most once | The first was wrong: its node falls 5 s behind, or is stuck on the last chunk, as a straggler is. But the other demands of a clean run were dropped with it. | Those are back, and at most 200 chunks of 3,200 are mapped twice. |
| The model's clients left a node that could not reach the coordinator after 1.5 s | **Kinder than the real node**, which asked through others and waited 4 s afresh for each coordinator. Modelled truly, a coordinator cut from the nodes cost its own clients 10.2 s, and the story failed. | The model follows `node/follow.rs`. That now counts 3.5 s from the last news, whoever coordinates: 6.0 s. |
| Rule 6 was broken more bluntly, as the subtle break was caught in 1 seed of 10,000 | **Looser** | Both are tried. The subtle one has a story: 200 forgetful clients, and a coordinator that wakes deposed. |

Three fixes came of this:

- A quiet home that a third node cannot reach either is given up on after 1 s, not 2. At 0.8 s, nine partitions of a lost rack
  were moved to nodes in the same rack, which did not yet look overdue; at 1.4 s the refill still took 10.3 s. Holding
  back commits while a home is overdue did not help. The margin is thin, since 7.7 s of the 9.8 are mapping.
- A move for slowness counts twice toward a partition's patience, so its second home gets 48 s and not 12. The price is
  that a partition which meets two slow nodes in one job waits that long.
- A slow node that had lost a race, and so was idle, was made a helper in the next. That held up one telling in 100 for 13.1 s.

A second reviewer read the replacements for the huge block and the huge partition, and found both sound: each allows the one
race or move that a straggler's story forces, and bounds what it costs. Neither bounds the wait for a refresh.

## Results

**Seeds 0 to 999,999 pass:** 3.85 billion steps and 2.59 million faults that struck a running job, in 30 minutes of CPU.
The two millions before that failed 25 seeds and 2. Stages were added to the protocol afterwards; with them, 100,000
seeds have been run, and pass. Since the three fixes above, 150,000 seeds without stages and 60,000 with have, and pass.

`scripts/break-rules`, with the seeds of 10,000 in which each check was the first to fail:

| Rule broken | Promise 1 | Promise 2 | Promise 3 | Progress |
| --- | --- | --- | --- | --- |
| 1. Disjoint | 1,614 | 7,535 | | |
| 2. Label equals cut | 866 | 2,303 | | |
| 3. Same cut | 15 | 156 | | |
| 4. Write ahead | 1 | 9 | | 52 |
| 5. Fence | 423 | 3 | 19 | 13 |
| 6. Reader's floor | | | 624 | |

A floor that only ignores the stored cut was caught in just 1 seed of 10,000, so a story is told for that one.

The longest wait for a refresh, in virtual seconds, over 20 runs of a 22 s job on eight nodes. In brackets, with 30% of
kept runs and checkpoints lost. All are under 10 s, but many miss the aim of 5 s.

| Lasting fault | Coordinator | Reducer | Mapper |
| --- | --- | --- | --- |
| Crash | 5.0 (9.0) | 2.3 (6.7) | 2.2 (2.2) |
| Freeze | 5.0 (9.0) | 2.5 (6.7) | 2.2 (2.2) |
| A hundred times slower | 5.5 (5.3) | 5.5 (5.5) | 2.4 (2.4) |
| Cut from the store | 5.1 (9.0) | 1.2 (1.1) | 1.1 (1.2) |
| Cut from the nodes | 6.0 (8.2) | 2.2 (6.8) | 2.2 (2.2) |
| Mute | 7.1 (9.4) | 2.2 (6.4) | 2.2 (2.1) |
| Deaf | 6.0 (8.3) | 3.4 (7.4) | 2.4 (2.4) |
| Cut from one node | 3.6 (7.9) | 3.4 (5.4) | 2.4 (7.6) |

- Losing one node of sixteen at 80% of a minute's job: at worst 1.02 times as long.
- With 5% of reducers frozen or slowed, mapping kept 95% of its pace in its worst second.
- A reducer that died at 80% of 6,000 maps and 200 reducers, on 1,000 nodes: one rebuild, 999 fetches, a gap of 1.3 s.
- There, on a shared machine, a report cost the coordinator 0.4 to 0.9 µs and a poll 0.6 to 1.4 ms, at most 38 ms. A poll is
  linear in nodes and maps, so it must follow a batch of reports, not each one. Dealing maps is still maps times nodes.

## What it does not model

The node's own code: drivers, adoption and streams are models of it, so the fault test must check the real ones. Bytes:
no bandwidth, memory or disk sizes, damaged data or lost combining; room is only there or not. Other jobs. Retried
submits. Clock jumps, other than a freeze. A shared store that fails apart from the metadata store, or loses a result.
Nodes that join anew. Streams.
