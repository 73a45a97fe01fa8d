# 321. Refusing before the collapse

## The problem

[The policy](220-how-long-clients-have-waited.md) had been measured for only 24 s of overload. Over 120 s, `a54b7bf1` collapsed. Four nodes had four cores and 60 million rows.
Each column is one run, on a machine whose load average reached 500, so the real overload was probably well over the stated one.

| Times the capacity | 2 | 4 |
| --- | --- | --- |
| Exact jobs finished in each minute, % of the calm rate | 115; 10 | 16; 2 |
| Those who stop: median wait, s | 20 | never |
| Offered; refused | 2,684; 488 | 4,907; 1,979 |
| Jobs with a refresh over 10 s | 763 | 1,000 |
| % of the time: openings; refreshes, with the overdue | 57; 23 | 47; 37 |

Only queued jobs' refreshes led to a 429, and only above 15%, which they can pass only by being overdue. Nothing pushed back on openings, which after 20 s all joined the queue.
And overdue answers had 35% on top of the refreshes' 15%, for as long as any was overdue.

## The options

| Option | Verdict |
| --- | --- |
| Refuse by the work that is queued | On 30 TB one exact job is minutes of work, and a new question must not wait for it. Not built. |
| Refuse by the backlog of openings | A rush of 80 is such a backlog. Not built. |
| **Refuse while a crowd of jobs has stood for 5 s, and openings take over 40%** | Chosen. It spares users with fewer than two jobs, so the queue settles near two for each user. |
| No floor for overdue answers | A rush and a recovery need it for a few seconds. Not built. |
| That floor is a loan of 2 s | Built. Under the 80 analysts' test the loan ran out, and about 20 of 84 jobs had a refresh of over 10 s. That was one run of a lightly optimised build on shared cores. |
| **A loan of 10 s**, repaid by refreshes that take under 15% | Chosen. Continuous queries keep theirs. The refusal for refreshes moves to 12%, below the cap. |

## Results

The same benchmark ran for 120 s on a lightly optimised build, at a load average of 50 to 120. That build also had other changes to state, estimates and etcd, so the gain is not the policy's alone.
The second column asked for four times the capacity, but a burst of other work made that look like 3.3 jobs a second, against 8.6. So it was about 1.5 times. Each is one run, and every answer was checked.

| Times the capacity | 2 | About 1.5 |
| --- | --- | --- |
| Exact jobs finished in each minute, % of the calm rate | 80; 82 | not comparable |
| Those who stop: median; p90; p99, s | 1.05; 17; 71 | 0.69; 12; 60 |
| Offered; refused | 2,152; 1,081 | 1,634; 496 |
| New questions 10 s later: median; slowest, s | 0.07; refused or unanswered | 0.12; 0.69 |
| Jobs with a refresh over 10 s; the longest | 83; 31 | 31; 19 |
| % of the time: openings; refreshes, with the overdue | 58; 19 | 54; 18 |

**Throughput no longer collapses, but the p99 of 2 s is missed by far, and refreshes are still late.** Openings stay well above 40%, since 80 users may keep two jobs each.
We infer that the slowest are costly openings that joined the queue after 20 s. To try: refuse a user's second job too while the oldest opening is several seconds old.
Five minutes, a true four times, and `bench/busy_day.py` were not run.
