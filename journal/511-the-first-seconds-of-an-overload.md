# 511. The first seconds of an overload

## The problem

At twice the capacity [the p99 was 4 to 7 s](470-one-build-on-a-quiet-machine.md), and the first minute made the miss. In a run of 45 s, all 131 stoppers who waited over 2 s arrived in its first 25 s.
Most were not top-k queries. They needed about 0.15 CPU seconds, and waited 4 to 10 s.

Before a node can tell an overload from a rush, it accepts some 25 large jobs, which is about 30 CPU seconds. Each of those in turn was the oldest opening, and so had half of the openings' time.
The other half was less than the small jobs needed. The oldest's share now shrinks once over four openings are old.

[Entry 410](410-refusing-by-cost.md) blamed memory, wrongly for this load: the four nodes held at most 2.3 GB of their 8.6, and the cache only grew.
