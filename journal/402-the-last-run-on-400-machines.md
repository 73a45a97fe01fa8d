# 402. The last run on 400 machines

## The question

1. With the same 40 machines cut off in the same rush as in [entry 301](301-the-merged-build-on-400-machines.md), and for longer, do openings now [go on without the store](400-what-a-lost-tenth-waited-for.md)? The p99 was 17 s, and windows were 49 s late.
2. On that entry's first two days, what do [the shorter rounds](401-shorter-wide-rounds.md) take off a p99 of 2.7 and 2.8 s?
3. Does the job of 6,000 maps and 200 reducers finish through a reducer that is killed at 80%, with its refreshes on time?

One machine cannot say. The first needs a store that hundreds of nodes saturate, and the second nodes of unequal speed whose network uses their one core. A hundred machines
have not predicted 400, so the cluster has 400.

Two things differ from entry 301 besides the engine. The analysts leave a silent node after 2 s, as the real clients do, and not after 5 s. Kafka's brokers have two cores, since one was saturated.
