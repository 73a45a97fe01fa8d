# 511. The first seconds of an overload

## The problem

At twice the capacity [the p99 was 4 to 7 s](470-one-build-on-a-quiet-machine.md), and the first minute made the miss. In a run of 45 s, all 131 stoppers who waited over 2 s arrived in its first 25 s.
Most were not top-k queries. They needed about 0.15 CPU seconds, and waited 4 to 10 s.

Before a node can tell an overload from a rush, it accepts some 25 large jobs, which is about 30 CPU seconds. By the policy, each of those in turn is the oldest opening, and so has half of the openings' time.
The other half was less than the small jobs needed. The oldest's share now shrinks once over four openings are old.

[Entry 410](410-refusing-by-cost.md) blamed memory, wrongly for this load: the four nodes held at most 2.3 GB of their 8.6, and the cache only grew.
A cold cache makes it worse, but a run with a warm one still had 141 late stoppers. In its profile the compute threads had 62% of the samples, and [jobs' fixed costs](512-the-scheduler-against-its-goals.md) most of the rest.

## The options

Four nodes of 2 GiB on four cores, 60 million rows, from a cold cache. Four runs shared an otherwise quiet machine of 32 cores. Cells have seed 201 at 34 jobs a second, and seed 202 at 36, **one run each**, of 35 s.
The capacity was not measured again. Estimates were judged against DuckDB's answers, but exact answers were not checked. The branch `overload-trials-4` has the switches and scripts.

| Variant | Stoppers over 2 s | Their p90, s | Small jobs refused | Exact jobs finished |
| --- | --- | --- | --- | --- |
| The former order | 142, 189 | 8.2, 8.5 | 278, 317 | 185, 169 |
| **Chosen:** the shrinking share, and the order by submit | 65, 146 | 2.2, 9.6 | 205, 342 | 194, 136 |
| L: also, a large job with an estimate ranks as four times dearer | 80, 108 | 2.6, 5.0 | 199, 273 | 189, 158 |
| L and F: finishing's floor is 10%, and waits 4 s | 40, 80 | 1.6, 3.8 | 259, 290 | 183, 151 |
| L, R and U. R: a user may have four jobs while no opening is old. U: only one while six are. | 65, 86 | 2.4, 3.6 | 248, 264 | 174, 161 |
| L, R and C: a crowd stands after 3 s | 84, 144 | 2.8, 8.2 | 182, 320 | 179, 120 |
| L, R, and finishing waits 4.5 s | 66, 92 | 2.1, 3.7 | 154, 172 | 202, 199 |
| L, F, R, U and C | 22, 62 | 0.7, 1.9 | 98, 238 | 214, 174 |

On seed 202 the chosen rule made fewer late but the slowest later, with a p99 of 21 s against 12, and fewer exact jobs finished.

| 300 s | Median; p90; p99, s | Over 2 s | Refused | Longest refresh, s |
| --- | --- | --- | --- | --- |
| Twice, seed 202, **chosen** | 0.21; 1.11; **8.35** | 196 | 4,115 of 10,730 | 4.8 |
| The same with L and R | 0.19; 0.85; 5.71 | 134 | 3,248 | 4.9 |
| Four times, seed 201, L and R | 0.27; 1.43; 14.1 | 339 | 13,963 of 20,337 | 5.1 |
| Four times, seed 202, L, R and F | 0.30; 1.11; 20.3 | 283 | 15,268 of 21,455 | 6.8 |

**The goal of 2 s is missed.** Five minutes allow about 50 to 65 late stoppers, and only all five rules together come near that. They are the next thing to take. They were not, because they have no run of five minutes,
F halves a floor and U refuses a user's second job, and L may delay the top-k queries that set the p99 on 400 machines.

## The run at four times that never ended

In both runs above every accepted job ended: 12,561 in all. The benchmark had two faults. It gave each ask a sleeping thread from the start, so the three runs of that day needed 40,000, and such a machine allows 32,768 process ids.
And `multiprocessing.Pool` replaces a client that dies, and then waits for ever. We reproduced that by killing one. It fits that run's last output, which was from a process that was starting. Its logs are gone, so this is not proof.
Four runs now need 3,740 threads. A dead client fails the benchmark, and a job that outlives its analyst's patience by 40 s is reported.

## The median of a rush

80 analysts, 300 million rows and 32 quiet cores. Cells have medians in ms, for seeds 201 and 202, one run each. The third seed ran out of time.

| | Cold: `started` | First estimate | Usable | Warm: `started` | First estimate | Usable |
| --- | --- | --- | --- | --- | --- | --- |
| `0d75ffb4` | 123, 279 | 212, 440 | 317, 520 | 166, 185 | 228, 297 | 283, 362 |
| The former order | 139, 249 | 243, 479 | 334, 627 | 103, 92 | 174, 167 | 252, 259 |
| Chosen | 166, 261 | 282, 526 | 363, 645 | 79, 112 | 158, 216 | 263, 341 |
| Also, first estimates have no precedence | 175 | 279 | 413 | 92 | 197 | 297 |

**A cold rush's median is still worse than `0d75ffb4`'s**, and a warm one's is better. In every run of the new build, the median job was planned by 36 ms, and then took 100 to 240 ms more to store its plan and start.
So the embedded store's synced writes are a third of the wait or more, and vary by more than the builds differ. The rest of the difference was not traced.

**A wrong guess.** We expected the order by submit to halve the median, by finishing one job's opening before planning the next. It was a little worse in all four pairs here, and on eight busy cores better in three of four.
It was measured only together with the shrinking share.
