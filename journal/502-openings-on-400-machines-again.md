# 502. Openings on 400 machines again

## The question

1. What do [bundled lanes, reserved nodes, fewer reducers and bursts](500-what-saturated-nodes-cost.md) take off [a p99 of 2.2 and 2.8 s](402-the-last-run-on-400-machines.md), on the same two days and on a new one?
2. How does a slow ask's time divide between its mappers, its reducers and its coordinator?
3. Are [heavy jobs](501-heavy-jobs-on-hundreds-of-nodes.md) as fast again as in entry 301, with no gap of 40 s?
4. How long is the wait around a killed and a frozen coordinator, in a rush?

One machine cannot say. Lanes are bundled only among 128 nodes or more, and the nodes that set the wait are saturated by a network that uses their one core.
A hundred machines have not predicted 400, so the cluster has 400.
