# 400. What a lost tenth of the machines made openings wait for

## The problem

With 40 of 399 machines cut off in a rush, [a usable estimate took up to 41 s](301-the-merged-build-on-400-machines.md), and some jobs seemed to wait for the healing.

## The cause

**They waited for the object store, at their own nodes' gates.** Nothing waited for the lost machines. The recorded progress of the job that took 39 s shows one chunk left on each of at least 30 nodes at 13 s,
on 18 at 20 s, on three at 28 s, and on one at 35 s. That node was 90% idle. Its gate had some 60 requests waiting and a limit of 0.2 to 0.4, and it sent 22 requests in 33 s.

Every exact scan had to fetch the lost nodes' blocks, and two heavy jobs mapped 25,000 chunks again. That held the store at 1 GB a second for 30 s, and is unavoidable. But openings, which otherwise
never need the store, joined that queue in three ways:

| Flaw | Change |
| --- | --- |
| Once the leases had expired, lanes were placed over the remaining members. That moved lanes between healthy nodes too, and forgot the standbys that had them. New jobs took 13 and 19 s with no recovery at all. | A lost member keeps its place on the *roster* for five minutes. After one minute, nodes also preload the lanes that they will have without it. |
| A lost node's chunks of the sample were dealt out evenly, one to a node, whether or not it cached them. | They go to the nodes that cache their lanes. |
| A heavy job's recomputes were as urgent as an opening's blocks, and the 2 s pause after a bulk request held up every class, listings and results too. | Recomputes have a class of their own. Each less urgent request earns a pass, with which an urgent one skips the pause. |

A rebuild within the sample also stops waiting for the last quarter of the holders after 0.4 s, since their lanes are cached elsewhere.

Of entry 301's guesses, the third was right. The two remedies that came after that run would not have helped: spreading recomputes over more nodes makes more of them fetch.
Why the release did better was not traced. Its heavy jobs had at most 84 reducers and not 298, and here two of them were at 99.7% when the cut came.

Nine asks took 5 or 10 s to start. That was the benchmark: its analysts left a silent node after 5 s, where the real clients ask another after 1.5 or 2 s. They now leave after 2 s,
so later figures around faults are better by up to 3 s for each lost node that an analyst tries, with no change to the engine.

## What each change gains

In the simulator, ten of 100 nodes are lost for good, and a chunk takes 10 s more on a node that does not cache it. Each figure is the longer wait of two seeds.

| | Lost at the start, with reducers | Lost as the widest cut is made |
| --- | --- | --- |
| Before | not finished in 75 s | |
| All changes | 4.7 s | 2.8 s |
| Without the roster | not finished in 75 s | |
| Without recomputes on cached lanes | 4.7 s | 53 s |
| Without the shorter search | 4.7 s | 3.4 s |

With 400 modelled gates before a saturated store, eight urgent requests of one node take under 1 s with passes, and 9 s without.

## Options that were not taken

- **Lanes by plain rendezvous hashing**, so that a lost holder's successor is its standby. That needs no memory of lost members, but gives some nodes twice their share of lanes in every round.
- **No pause for urgent requests at all.** A rush on a cold table would then overload the store, and etcd's requests are all urgent. Passes at most double a node's requests.

## What is left

An answer that needs the table's own blocks must still fetch the lost nodes' share from a saturated store: lookups, heavy jobs, and the question that is usable only at 90% of its rows.
Windows were up to 49 s late. Their nodes' small reads waited at the same gates, by reading, and now have passes. That was not reproduced.
