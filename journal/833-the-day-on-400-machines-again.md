# 833: The day on 400 machines, again

## The question (written before the run)

After taking back the changes to finishing ([entry 810](810-admitting-by-work.md)), and asking for a table's check by a call instead of through etcd,
is `966a8248` better or worse than the release `3d0ee349` on 400 machines? The losses in [entry 832](832-the-day-on-400-machines.md) showed only at that size.

## The answer

**The new build gives the median usable estimate sooner, and analysts' exact answers at about the same time. Its lookups are slower.** The tails go both ways.
The large losses of entry 832 did not recur with 80 analysts. No answer was wrong in 1,721 jobs, with 1,097 exact answers compared with DuckDB's. The honesty gate passed on all six days.

Times are in seconds. Each day's column is one run. Its p99 is the third slowest usable estimate, and the slowest of 47 to 64 exact answers.

| Alone | Main query, usable (8 runs) | Main query, exact (3 runs); computing | Top 100: usable; exact | Grouping by id: usable; exact | Jobs checked; wrong |
| --- | --- | --- | --- | --- | --- |
| Old | 0.40 (0.30–0.45) | 1.19 (1.13–1.44); 2% | 0.77; 8.9 | 1.33; 15.4 | 13; 0 |
| New | 0.23 (0.19–0.28) | 1.24 (1.13–1.44); 2% | **1.30**; 8.7 | **1.69; 16.8** | 13; 0 |

| 80 analysts | A, old | A, new | B, old | B, new | C, old | C, new |
| --- | --: | --: | --: | --: | --: | --: |
| Usable: median; p99 | 0.63; 2.13 | 0.37; **4.03** | 0.64; 2.49 | 0.40; 2.05 | 0.63; 2.04 | 0.29; 1.54 |
| median until `started` | 0.29 | 0.15 | 0.31 | 0.16 | 0.31 | 0.10 |
| Analysts' exact answers: median; p99 | 6.4; 33 | 7.1; 33 | 6.4; 30 | 6.1; **43** | 6.5; 44 | 6.6; 37 |
| A lookup: median | 0.80 | **2.26** | 0.83 | **1.39** | 0.96 | **1.15** |
| Heavy jobs that ended | 6 of 9 | 5 of 9 | 5 of 9 | 5 of 8 | 4 of 8 | 5 of 8 |
| Longest gap between refreshes; jobs over 10 s | 9.3; 0 | **12.3**; 1 | 9.4; 0 | 7.5; 0 | **11.2**; 4 | 9.7; 0 |
| Hedges (`slow_mapping`) | 356 | 488 | 314 | 448 | 363 | 360 |
| Other verdicts on tasks | 0 | 2 `starved` | 4 `silent`, 4 `slow_reduce` | 2 `starved` | 0 | 0 |
| Computing; idle | 16%; 46% | 15%; 48% | 13%; 50% | 16%; 44% | 14%; 52% | 15%; 48% |
| Fetched from the store, GB | 4.7 | 9.5 | 5.0 | 14.1 | 6.4 | 8.5 |
| etcd sent, MB/s | 0.14 | 0.26 | 0.15 | 0.28 | 0.15 | 0.35 |
| Jobs checked; wrong | 293; 0 | 293; 0 | 285; 0 | 284; 0 | 270; 0 | 270; 0 |

**The gain is less sure than it looks.** Over half of it comes before `started`. And the same old binary, on the machines of entry 832, had medians of 0.37 and 0.42, and 0.24 alone,
which is what the new one has here. Its lone exact answer took 2.19 there. We did not trace either difference, nor the slower lookups, which may be waiting for the table's check.
On each of the old A and B, two dashboards got no estimate that the benchmark counts as usable. With the new build all did.

## How it was run

As in entry 832: 400 virtual machines of one core, etcd on three more, SeaweedFS on 24, and 4 billion rows. Machines differ in speed by up to twice, and their network uses their core.
A day lasts 60 s, with one rush and 20 s of grace. A, B and C have seeds 1, 2 and 5. The order was: new (alone, A); old (alone, A, B); new (B, C); old (C).
Each start had a warm-up of 12 s, whose median and p99 until usable were 0.69; 2.4 and 0.89; 3.1 with the old build, and 0.35; 2.3 and 0.57; 2.3 with the new.
The samples took about 220 s with the old build, and 255 with the new. We then waited 10 and 29 s until 20 nodes that we watched had preloaded.
The new B and the old C followed a restart, with no such wait. It all took 32 minutes and 256 core-hours.

**Not run:** 800 analysts, where entry 832 found the worst losses, for lack of time; a cut of the network; a stream; a changing table; and either of the two changes by itself.
