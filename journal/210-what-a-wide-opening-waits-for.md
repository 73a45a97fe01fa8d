# 210. What a wide opening waits for

## The question

[On 400 machines](200-the-new-policy-on-400-machines.md), the p99 wait for a usable estimate was that of the questions that need over 1% of the rows.
What do their steps wait for: the slowest mapper, the store, the shuffle or the reducers? And which remedies shorten them?

One machine cannot say. On 32 cores those questions take 0.2 s, their shuffle crosses no network, and no job has over four nodes. With more nodes than cores,
every node is slowed alike, and a helper only takes time from a straggler. A job must be on about a hundred nodes for its lanes and its reducers to
be placed as on 400, so the cluster has 100 one-core machines.

## The answer

**Not for mapping.** In a step that took 0.4 to 1.2 s, the median node mapped for 10 ms. The steps waited for these, the longest first:

| Wait | Seen as | Remedy |
| --- | --- | --- |
| Lanes that were not cached | Fetches of up to 9 s while the store was busy. Only 96 MiB were preloaded, which left out the top levels. | A node preloads all its lanes, up to an eighth of its cache or 1 GiB. |
| The listing of `depots`, a table of one file | 1 to 2.2 s until `started`, in 6 of one day's 14 slowest asks. Each had the join, and few were planned without their sample, so we infer the listing. | Beside a large table, a query waits 0.15 s for it. Its exact answer still waits. **This was [taken back](#the-brief-wait-for-a-listing-was-taken-back).** |
| One to three nodes that gave the job no thread for 0.4 to 0.7 s | The program loaded and the block cached at 0.06 s, and the first chunk at 0.64 s. No job on over a quarter of the cluster was ever raced. | Wide jobs race too. A lane with one holder has a standby, which preloads it. |
| One reducer for 50,000 scanners | The state is 3 MB, but 66 nodes' copies were 133 MB, and took it 0.3 to 0.8 s. | A reducer for each 64 MiB of copies, up to 32. |
| A needless step | The first answer forecast 8 doublings, rightly, and the horizon moved 4. | It goes straight there, if that is at most two lanes for each member. |
| A refresh of 89 to 99.8% of a level | It was no better, and the whole level's cut waited 0.2 to 1.4 s behind it. | A wide opening makes none for 3 s. **This came after the cluster was given back, and was not measured.** |

**The goal was not shown.** Warm, with a quarter of the load on a quarter of the machines, the p99 went from 2.3 to 1.6 s. Every ask that still took over 1.5 s was a top-k query.

## The set-up

100 virtual machines of one core and 4 GiB, whose speeds differ and whose network uses that core. 2 billion `compacted` rows in SeaweedFS, on six more. The builds
printed a line for each chunk, offer and cut. A *short day* is 28 s of 20 analysts, with four rushes that ask all 80 questions, two heavy groupings and two lookups, and no stream.
It has the same 110 asks each time. No checked answer was wrong, and 95 to 97% of intervals held in the days that we read. It took 104 core-hours.

## Cold

Four rushes of 20 who stop, and two lookups, soon after the sample was built. One run each. The second build also had the other remedies, and others' changes.

| Seconds until usable | Median | p90 | Slowest | Those that read over 1%: median; p90 |
| --- | --- | --- | --- | --- |
| `f14c4411`, whose nodes had just restarted | 0.60 | 1.86 | 15, and one never | 1.75; 9.07 |
| With all lanes preloaded | 0.49 | 1.20 | 1.67 | 0.71; 1.28 |

## Warm

The second and third rows are one build with a switch, run in turn.

| Short days | Asks | Median | p90 | p99 | Each day's slowest | Over 1.5 s |
| --- | --- | --- | --- | --- | --- | --- |
| `f14c4411` | 220 | 0.38 | 0.92 | 2.32 | 2.16, 2.86 | 6 |
| Preloading, and the brief wait for a listing | 330 | 0.35 | 0.85 | 2.30 | 2.74, 2.35, 2.61 | 9 |
| **With the jump, the races and the reducers too** | 330 | 0.34 | 0.86 | **1.56** | 1.99, 2.34, 2.11 | 4 |
| The same, racing twice as many nodes, and sooner | 220 | 0.32 | 0.81 | 2.16 | 2.38, 2.57 | 4 |

Each build's first day is left out, since its table was not yet cached. The slowest asks of those took 2.30 s before, and 3.91 s after.
A p99 of 330 asks is their fourth slowest, so the gain rests on a few asks. The jump has a cost: 40 asks of 110 read over 1% of their rows, where 31 had.

Each remedy alone, in a first form, had one short day on `f14c4411`. None can be told from the baseline, whose two days' second slowest took 1.61 and 2.59 s:

| Alone | Median | p90 | Second slowest |
| --- | --- | --- | --- |
| A jump of up to 9 doublings | 0.39 | 1.38 | 2.29, for a listing |
| Wide races, with no standby | 0.31 | 0.98 | 1.86 |
| A reducer for each 16 MiB of copies | 0.38 | 0.93 | 2.19 |
| Each lane to its least loaded holder | 0.33 | 1.04 | 1.70 |
| All four, with no partial refresh and less mapping ahead | 0.32 | 0.86 | 1.40 |

## Wrong guesses

- **That the nodes nearest the coordinator had too much to map.** They do get a lane of every level, and are the reducers too. But that is 30 ms, and spreading it
  only adds nodes that may be late. It was built, and dropped.
- **That 16 MiB of copies called for a reducer.** Forecasts of small states are up to ten times too high, so a grouping by depot got five, and one stalled reducer then
  held up all its mappers.

## Holding refreshes back, on real processes

A review ran a rare filter six times on 24 nodes of one machine, with a sample of 45 million rows and `every` at 0.2 s. In four runs two nodes were frozen for 5 s.
Every estimate within the sample rested on whole levels, no gap was over 3.5 s, and every exact answer matched DuckDB's. It says nothing of the gain.
The wait also came on top of a recovery, whose answer is no news to a client, so a job that has just recovered now skips it.

## The brief wait for a listing was taken back

Commit `f11291cd` has it, and so do the figures above. A review found what it cost whenever the small table had changed and its listing took over 0.15 s.
A detached job, a plain HTTP client and a continuous query's submit got a failure in place of the answer. A query with `--until-error` could stop on the old rows.
All of those had been right for listings of up to 2 s. With preloading alone beside it, the p99 went only from 2.32 to 2.30 s.

So the listing can be in the tail again. A safe form needs a client that says that it will submit again, and a stop that waits for the listing.

## The full load, on a quarter of the machines

One default `day` of `bench.scale.fleet` had 80 analysts, four heavy groupings, 200,000 scans a second and six new files. One node was killed, and a machine was lost
for a reason that we do not know; it may have run out of memory. All 475 jobs and 28 windows were right. A usable estimate took a median of 0.60 s and a p99 of 6.9 s, the slowest lookup
7.8 s, and the latest window 6.2 s. Heavy jobs went up to 48 s without a refresh.

## Left to do

- **A top-k query shuffles 100 to 260 MB for one estimate**, since every group of every lane travels with its moments. Three of them in one rush made the tail of most days.
- Why a node leaves an opening without a thread for half a second was not found. By reading, the order of openings may be enough: a job's cost is multiplied by its width,
  so on a node that a rush keeps busy a wide job goes behind every narrow one. That was not measured. A late reducer cannot be raced.
- A lane is 10 ms of work, so a level could be on far fewer nodes. That needs larger lanes, and more of the sample in each cache.
