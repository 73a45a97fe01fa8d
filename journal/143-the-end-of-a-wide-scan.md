# 143. The end of a wide scan, and what a wide job costs

## The problem

On 400 idle machines an exact scan of ten million rows each took 2.4 to 4.9 s. In the simulator's working day, where one node in
fifty is six times slower, exact answers took 25 s or more: each waited for its last chunks on eight slow nodes, and kept its
place among the four that may finish. Speculation excused a node for every job queued there, and the slow nodes had the most.

## What was tried

`firstlight-sim load 400 1`, with four heavy jobs, and then with none (`1 0` more). One seed. Each row adds to the one above.

| | Exact, s: median; longest | Finished in 30 s | Lookups, median s | Usable, p99 s | Messages |
| --- | --- | --- | --- | --- | --- |
| With heavy jobs | 25.5; 30.0 | 3 | 7.7 | 1.51 | 1,113,000 |
| Sharing out the tail | 9.5; 25.6 | 11 | 2.7 | 1.47 | 1,237,000 |
| Announcing only changes | 10.0; 24.5 | 12 | 2.5 | 1.40 | 1,182,000 |
| With none | 30.0; 40.7 | 2 | 29.3 | 0.91 | 525,000 |
| Sharing out the tail | 5.5; 40.7 | 28 | 1.7 | 1.24 | 463,000 |
| Announcing only changes | 4.3; 12.2 | 29 | 1.6 | 1.18 | 347,000 |

The middle rows also had the aligned reports that are described below, which the last rows do not. The costs: the usable p99 rose
where the cluster had been nearly idle, the one heavy job that used to finish in the run no longer does, and with heavy jobs the
longest gap between refreshes went from 6.4 to 8.5 s.

**Sharing out the tail.** Once twelve nodes and three quarters of a job's have finished, each remaining task is timed by the wall
clock too, and gets a helper for each of its maps if that should halve its time and save 0.3 s more. On 24 real one-thread nodes
with one slowed eight times (`make bench NAME=overheads`, light builds, a shared machine), three exact scans took 3.6, 3.0 and
2.9 s, against 11.4, 10.1 and 8.7, for -1 to 7% more CPU. Every answer was checked.

The first version repeated 179 chunks in the rush on 16 nodes that share a core, where a helper only takes time from the
straggler. So the rule is off while most nodes get under a third of the processor time that they ask for.

**Announcing only changes.** One job had no refresh for 40 s. I blamed the new run queue, wrongly. Its coordinator was a slow node,
and 82 revisions at 800 messages each took all of its core. A job of over 16 nodes now skips a mapper whose part has not changed,
and stops pinging those that have finished. The simulator has no pings, so their saving is not measured.

**Reports that travel together** gained nothing that could be measured: 264 and 288 packets a job against 273 and 263, for four
long jobs on four nodes. Few jobs map at once, and once they are spread, few share a coordinator. Aligning all of a node's reports
to one 400 ms grid would merge more. But it made two of the simulator's stories miss their limits, one with a gap of 18 s after
a heavy reducer turned slow, so it was taken out. Why the phase of reports matters so much there is not known.

## Left to do

- **A node's fixed cost is no smaller.** The same short scan costs about 430 CPU-ms and 88 packets on four nodes, and 630 and 257
  on 24: 10 ms and eight packets for each further node, in a light build. It was not profiled.
- **A job is still as wide as its blocks' placement.** One with 200 blocks wakes about 160 of 400 nodes. Folding it onto fewer would
  read blocks where they are not cached.
- Helpers are taken to be 16 times slower for blocks in an object store, so there only a far worse straggler is helped.
- A heavy job's slices, from every sender to every reducer, appear to be most of the messages above.
