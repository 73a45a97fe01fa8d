# 220. Scheduling by how long clients have waited

## The problems

At twice the capacity, the slowest hundredth of those who stop early [waited 11.5 to 17.9 s](201-format-5-on-a-quiet-machine.md). In a cold rush the
first estimates had become later. Refreshes could take 40% of a node, and were still sometimes late.

`bench/saturation.py` now prints each kind of work's share, from `firstlight_compute_seconds_total`. Reading the slowest jobs' events showed four causes.

| Cause | Change |
| --- | --- |
| A node guessed deadlines from the last two cuts that it had heard of. So one job's mapping outranked the evaluation of another that had waited longer. Any job's shuffle could use the refreshes' time, and a wait of 0.5 s for a thread raised that time to 40%. | An assignment says how long clients have waited. A job with a floor of its own uses the refreshes' 15% only after 3 s. After 6 s, or in a recovery, it also has a class of its own, `Overdue`. |
| A first estimate ranked with the later steps of jobs that had arrived just before it. | It counts as two doublings cheaper. |
| A top-k query that was imprecise at its sample's end was taken for a heavy exact job, and queued. One stood at 25% to 28% for over 20 s, where a later ask of it was usable at 45%. | A job whose estimate is still narrowing keeps opening while the work *left* is under 2 s. |
| The costliest opening ran only when no other was waiting, and so stood still until its 20 s were over. | The oldest opening has half of the openings' time, from an age of 0.4 s. |

A queued job is now refreshed every 2 s at the head of the queue, and every 5 s from the 30th place. Its urging is timed backwards by what the last refresh took.
The audit that found three late refreshes around two faults has not been repeated.

The floors can now add up to more than the node. So openings have one too, and the class that is owed most for its floor goes first.

The new timing made one story of the simulator wait 18 s, as [another change once had](143-the-end-of-a-wide-scan.md). A heavy reducer's node turned slow, and a parcel that it had
already offered was committed just before the node was left. The rebuild then had to map those 240 chunks again. Asking such a node last did not help. A refresh now leaves its large parcels out.

## The order of openings

All runs had four nodes on four cores, 60 million rows and seed 201, on a machine of 32 cores that ran only these, side by side. The builds had no link-time optimisation.
Each row is **one run**, and every answer was checked.

Twice the measured capacity of 5.3 to 5.5 jobs a second, for 24 s. These rows have the other three changes, and an overdue floor of 25%.

| The oldest opening's share | Those who stop: median; p90; p99, s | Lookups, p99 | Exact jobs finished | Heavy | Longest refresh | Refreshes' time |
| --- | --- | --- | --- | --- | --- | --- |
| none | 0.15; 1.57; 8.8 | 2.2 | 53 | 13 of 13 | 6.1 | 9% |
| **half** | 0.11; 1.82; **5.9** | 5.3 | 60 | 13 of 13 | 4.9 | 5% |
| 85% | 0.15; 3.31; 6.4 | 5.8 | 55 | 13 of 13 | 5.1 | 4% |

**The goal of 2 s is missed.** Openings took 64% of the time, and nearly all the slow ones arrived in one burst of four seconds. They need a quarter of the table or all of it, since
the table is small: no order of work finishes those in 2 s beside the floors. The lookups pay for the top-k queries' gain. The former policy was not run in the same
sitting, and its capacity was 8.7 when it ran alone, so its 11.5 to 17.9 s is only a rough comparison.

**Ageing failed.** The first attempt ordered openings by their arrival plus a step for each doubling of cost, as tail-optimal policies for one queue do. A job that was older than a limit went back
to the order by cost. Six runs shared the machine, and were offered 17.4 jobs a second for 30 s. That was probably three to four times what each could finish.

| Step; limit | Those who stop: median; p90, s | Exact jobs finished | Heavy, of 19 |
| --- | --- | --- | --- |
| none | 0.41; 22 | 55 | 0 |
| 0.1 s; 2.5 s | 5.6; never | 47 | 1 |
| 0.25 s; 2.5 s | 3.6; never | 47 | 1 |
| 0.15 s; 6 s | 9.0; never | 44 | 2 |
| 0.4 s; 6 s | 8.1; never | 51 | 2 |

Once openings alone exceed the node, every new job waits for the limit, at each of its steps. A fixed share for the oldest costs the others at most half.
Even there, refreshes took 8 to 11% of the time, and none took over 9 s.

## A cold rush

80 analysts, 150 million rows, and 16 cores for each of two runs side by side. One run each, of two rushes. A second pair printed nothing within its time limit.

| Seconds | First estimate, p99 | Usable, median | Usable, p99 |
| --- | --- | --- | --- |
| First rush, by cost alone | 1.75 | 0.86 | 3.58 |
| First rush, first estimates first | 0.71 | 0.80 | 3.24 |
| Second rush, by cost alone | 0.78 | 0.53 | 4.77 |
| Second rush, first estimates first | 0.51 | 0.56 | 4.73 |

## The 80 analysts on four cores

With an overdue floor of 25%, the test's heavy jobs waited 10.1 s, in one run. First estimates then counted as overdue after 6 s too, though they are promised in 20.
They now have 6 s of grace. Each row below is two runs, five side by side on 32 cores.

| Overdue floor; from | Slowest first estimate, s | Longest refresh, s |
| --- | --- | --- |
| **35%; 6 s** | 14.2, 12.8 | 7.3, 9.2 |
| 35%; 4.5 s | 12.6, 11.3 | 7.5, 8.3 |
| 35%; 3 s | 11.7, 12.1 | 6.8, 7.4 |
| 55%; 6 s | 12.5, 11.8 | 7.6, 8.2 |
| 55%; 4.5 s | **none in 55**, 11.7 | 8.0, 7.6 |

An earlier start leaves more margin, but would make every refresh in a long queue overdue, and so undo the cap of 15%. **In one run, at least one job never had an estimate.** That run kept
no events or logs, so its cause is not known. [A refused submit looks the same](bugs/jobs-answers-are-late-under-80-analysts.md), and the bug stays open.

## What is left

- A refresh still [reads all of its state](144-what-a-refresh-costs.md), and a node's [fixed cost for a job](143-the-end-of-a-wide-scan.md) is no smaller.
- Five minutes of overload, 800 analysts and lookups on 400 machines were not measured.
- Traces on 100 machines show nodes that give an opening no thread for 0.4 to 0.7 s beside heavy jobs. The suspects are a step that never yields, and that nothing is preempted while memory is short.
- [Tombstones](141-the-archive-of-ended-jobs.md) stay in etcd. A shorter life would weaken the promise about a frozen node and a reused key, since our clients always send keys.
  Packing them by a prefix of the id would keep it, for one more read at each submit.
