# 410. Refusing by cost

## The problem

[Twice the capacity](380-the-release-against-its-successor.md) had been measured on a quiet machine for only 24 s, and against an older build's capacity. Over 90 s, at its own,
`e303c87b` still collapsed on seed 202: it refused 56% of the submits, finished 4 of 43 heavy jobs, and let 60 refreshes take over 10 s.

Two guesses were wrong. The late jobs had not lost their place as openings: of 656 on two seeds, 27 were ever queued. Nor were they only costly queries.
Openings took 63% of the time although fewer jobs were accepted than the calm capacity, so each had become dearer. We infer that memory is the cause.
A job that is opening is not admitted by memory, and in a burst of 20 heavy jobs a node of 2 GiB held 470 MB of their state within 6 s. Spills and the cache's misses were not counted.

All runs had four nodes of 2 GiB on four cores, and 60 million `compacted` rows. Four ran side by side on 32 cores. **Each row is one run**, and no answer was wrong.
The measured capacity of one build and seed varied from 13 to 18 jobs a second, so small differences mean nothing. Waits are of accepted jobs that stop early.
The branches `overload-trials` and `overload-trials-2` have the switches.

## The first attempt: floors, and stricter limits for each user

90 s at 28 jobs a second on seed 201, and at 36 on seed 202. Cells have seed 201, then 202. The last four rows of seed 201 ran while the machine was a fifth faster.

| Variant | p99, s | Refused, % | Exact jobs in the second half, % of the calm rate | Refreshes over 10 s |
| --- | --- | --- | --- | --- |
| As it was | 11.3, 49 | 24, 56 | 137, 33 | 0, 60 |
| A: finishing's floor is 10%, and averaged over 10 s | 7.6, 7.5 | 29, 54 | 121, 50 | 0, 70 |
| B: a user may have one old job, not two | 6.3, 20 | 27, 57 | 147, 45 | 0, 46 |
| C: as B, but only while four openings wait | 10.1, 28 | 29, 59 | 137, 34 | 0, 71 |
| A and C | 2.9, 3.0 | 23, 55 | 153, 45 | 0, 19 |
| B, the longer average, and a crowd of 16 for 3 s | 2.4, 4.8 | 26, 55 | 142, 53 | 0, 0 |
| Much the same, and all are refused while eight openings wait | 2.3, 16 | 22, 52 | 149, 57 | 0, 42 |
| Refusals only while three openings wait, and 75% for the oldest | 4.3, 19 | 25, 55 | 147, 63 | 0, 29 |

None ended the collapse. Each refuses cheap and costly jobs alike, though top-k and heavy jobs are an eighth of the submits and cost 0.5 to 3 CPU seconds, against about 0.1.

## The second: large jobs are refused first

A job is *large* if it is planned with several reducers. A swamped node refuses one, after planning it, while two are opening there or eight are there in all.
Those refusals shrink the crowd, so a node now stays crowded until it has under eight jobs.

That exposed a fault of the planner. A distinct count of the sample's key had one reducer, where `--blocking` had four, because the lowest level has few keys. Its forecast is now scaled by that level's share.

135 s at 34 jobs a second on seed 201, and at 36 on seed 202. All rows have the planner's fix and the lasting crowd.

| Variant | Seed | Median; p90; p99, s | p99 in each half | Refused: all; top-k and heavy; others, % | Exact jobs in each half, % | Heavy jobs finished | Longest refresh, s | Refreshes' time, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Without the rule | 202 | 0.60; 12.0; 24.5 | 24.9; 18.6 | 59; 59; 59 | 79; 47 | 7 of 54 | 18.1 | 20 |
| **The rule** | 202 | 0.10; 0.70; 5.8 | 6.2; 1.3 | 18; 74; 9 | 144; 171 | 21 of 21 | 5.9 | 4 |
| **The rule** | 201 | 0.09; 0.51; 6.7 | 10.6; 0.7 | 18; 72; 11 | 146; 187 | 29 of 29 | 5.8 | 4 |
| With A | 202 | 0.11; 0.62; 4.6 | 5.4; 1.0 | 25; 78; 17 | 125; 154 | 16 of 16 | 6.1 | 5 |
| With A | 201 | 0.08; 0.44; 3.3 | 3.9; 0.9 | 17; 71; 9 | 159; 175 | 30 of 30 | 6.1 | 4 |
| With B and a crowd of 16 | 202 | 0.11; 0.50; 4.0 | 4.9; 1.0 | 29; 76; 22 | 126; 146 | 27 of 27 | 5.4 | 6 |
| With B and a crowd of 16 | 201 | 0.09; 0.40; 3.8 | 4.9; 0.8 | 24; 68; 18 | 154; 157 | 45 of 45 | 5.2 | 3 |
| One large opening, not two | 202 | 0.11; 0.80; 8.8 | 9.6; 1.1 | 21; 75; 13 | 134; 161 | 19 of 19 | 6.0 | 4 |

With the rule, new questions 10 s after the load took a median of 0.04 s at most, and the slowest 0.36 s.

**The collapse is gone, but the p99 of 2 s is met only in the second half.** The late jobs come in the first, presumably while the node cannot yet tell the overload from a rush, and accepts every large job.
A and B shorten that, but not to 2 s, and refuse more in three runs of four, so neither was taken.

**The cost falls on large jobs: 74% are refused, against 59%.** The exact jobs that finish are thus cheaper than the calm mix, which flatters their rate. Two of six top-k queries by scanner are planned with one reducer, and so escape the rule.

## Other loads

One run of `bench/busy_day.py` had 80 analysts and four heavy jobs on 8 cores and 300 million rows, for 20 s with one rush. Lookups that take 0.03 s alone took at most 0.09 s.
The p99 for a usable estimate was 3.1 s, and the three slowest were top-k queries by customer that needed the whole table.
A run with 800 analysts on 32 cores was cut off before it printed its verdict. Its fourth slowest estimate took 1.3 s, so a p99 of 0.3 s is unlikely. Five minutes, and four times the capacity, were not run.

## Cuts on hundreds of reducers

On 400 machines single cuts of heavy jobs still added 40% to 88% of the table. By the code, [the floor](320-cuts-that-can-be-answered-in-time.md) of what the reducers would map in 0.5 s
is most of the scan once they are hundreds. It now counts 16 nodes at most. Its effect was not measured by itself.
