# 501. Heavy jobs on hundreds of nodes

## The problem

In [entry 402](402-the-last-run-on-400-machines.md), heavy jobs took a median of 47 s, against 36 s before. One had no refresh for 40 s, with no fault. The causes below come from the jobs' events and the nodes' logs.
**None of the three changes has been timed:** [the run that was to do so](502-openings-on-400-machines-again.md) failed.

## Too many cuts

The suspect was right. With the floor capped at 16 nodes, nearly every cut added exactly the least allowed, an eighth of the scan. Such a cut took 3 to 5 s once the shuffle was over, and in entry 301 one that added half of the scan took about 7 s.
So an answer's cost is mostly fixed: the slowest of 298 reducers passes over its whole state. It was about the planned 4 s, so the pace never allowed a larger cut. A job made eight cuts where it had made three.

A wide job's cut may now double what is committed, by up to a third of the scan. That gives five cuts. Removing the cap again would bring back first cuts of 40% to 88%, which are made while the shuffle is at its height.

## Moves that cost more than they saved

Of the 20 heavy jobs that finished on two days, 16 moved a reducer, mostly for a late partial result. Such a node was about twice as slow as the median one, and not broken.
A node keeps its reducers until it has cost as much as moving them would, but that was put at 100 MB a second, or about a second. A move took up to 9 s to the next answer, and once 36 s.
The new reducer asks 400 busy holders, and every offer is void until its slice has been sent again.

A wide job now takes a rebuild to cost ten times as much, up to 12 s. Dead nodes and broken links are left as soon as before. The price is a longer gap when a node really crawls.

## Recomputes that all needed the store

In the gap of 40 s, 14,333 chunks were mapped again. They were dealt out evenly with no regard to where their blocks were cached, so by the code nearly all had to be fetched. They took 25 s.
On a large cluster each node now takes its own blocks first, up to twice an even share. A lost node's chunks are still spread over all. Why so many retained parcels were not found was not traced.
