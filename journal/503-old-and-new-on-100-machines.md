# 503. The old and the new scheduling on 100 machines

## The question

Under the full load, do the changes of entries [500](500-what-saturated-nodes-cost.md) and [501](501-heavy-jobs-on-hundreds-of-nodes.md) make the usable wait, exact answers, heavy jobs or refresh gaps better or worse than in the release?
[The run on 400 machines](502-openings-on-400-machines-again.md) that was to say so was lost.

One machine cannot say. The changes act from 17 or 64 nodes up, and concern nodes whose network uses their one core. The cluster has 100, which is enough for most of them to act.

## The answer

**Warm, the new build (the release's successor, with all its other changes) is about as good as the release, `090a2f66`. Two pairs of short days show no clear gain in the usable wait.**
In both pairs its heavy jobs had a lower median, shorter gaps and no rebuilt partition. **Its exact answers had a higher median, and it was slower just after a restart.**

Each column is one run, and times are in seconds. They ran in the order new 1, old 1, old 2, new 2. A pair shares its asks: 203 from seed 3, and 201 from seed 11. So a run's p99 is its third slowest ask.

| | Old 1 | New 1 | Old 2 | New 2 | Old, both | New, both |
| --- | --- | --- | --- | --- | --- | --- |
| Usable: median | 0.39 | 0.36 | 0.39 | 0.40 | 0.39 | 0.38 |
| p90 | 1.32 | 1.04 | 1.28 | 1.28 | 1.32 | 1.19 |
| p99 | 1.86 | 1.59 | 1.65 | 1.62 | 1.79 | 1.62 |
| Slowest | 1.89 | 1.88 | 1.79 | 1.90 | 1.89 | 1.90 |
| Slowest outside the rush | 1.04 | 1.77 | 1.07 | 1.62 | 1.07 | 1.77 |
| Exact answers (39 and 37): median | 2.5 | 2.6 | 2.1 | 2.9 | 2.2 | 2.8 |
| p90 | 6.5 | 5.9 | 4.9 | 5.0 | 6.0 | 5.6 |
| Slowest | 11.5 | 11.4 | 16.9 | 12.7 | 16.9 | 12.7 |
| Heavy jobs finished | 12 | 12 | 14 | 15 | 26 | 27 |
| Their median | 15.5 | 13.8 | 16.6 | 14.3 | 16.1 | 14.3 |
| Slowest | 21.3 | 27.2 | 29.2 | 26.2 | 29.2 | 27.2 |
| Heavy jobs' partitions rebuilt | 5 | 0 | 2 | 0 | 7 | 0 |
| Longest gap: analysts' | 4.9 | 4.5 | 6.6 | 3.4 | 6.6 | 4.5 |
| Heavy jobs' | 7.7 | 6.7 | 8.0 | 5.3 | 8.0 | 6.7 |
| Machines idle | 26% | 30% | 26% | 30% | | |

No job failed. All 1,764 jobs, with those that warmed the nodes, passed the check against DuckDB, and over 95% of the first usable intervals held in every run.
The later exact answers fit entry 500's wait of a second before a job widens, but no change was measured alone.

## Just after a restart

Before each run, every node was killed and restarted on its own disk cache. It was then warmed with the same 176 asks in 6 s, in two rushes, beside four heavy jobs.

| Usable, while warming | Old 1 | New 1 | Old 2 | New 2 |
| --- | --- | --- | --- | --- |
| Median | 0.99 | 1.65 | 0.94 | 1.03 |
| p90 | 2.4 | 3.0 | 2.0 | 2.7 |
| p99 | 3.6 | 5.6 | 2.5 | 4.6 |
| GB fetched in the day that followed | 0.89 | 1.40 | 0.76 | 0.97 |

This was not traced, and **the disk caches favoured the release**: it built the samples, and played one more day of 15 s before the first run.
The new build may have wanted blocks on other nodes, since it fetched more. It may also do worse when rushes come 3 s apart. These runs cannot tell the two apart.

## The set-up, and what it leaves open

100 virtual machines of one core and 4 GiB, whose speeds differ and whose hosts took 11 to 12% of their time. The table had 800 million `compacted` rows, and etcd had one member.
Four store servers had four cores and 16 GiB each. The samples took 85 s, after which each server had over 12 GiB free.
A day was 50 s of 80 analysts, with one rush, four lookups and four heavy jobs kept running. It had no stream, no gained files and no faults.

- **It says little about 400 machines.** Lanes are bundled only among 128 nodes or more, so that change is still unmeasured. Heavy jobs took a third as long as there, and neither build had a gap of over 10 s.
- **A third pair was planned.** Interruptions of our own left the cluster idle for over eight minutes, six of them between new 1 and old 1. The run took 47 of its 48 core-hours.
