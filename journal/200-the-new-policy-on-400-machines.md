# 200. The new policy on 400 machines

## The question

With [the new scheduler](130-scheduling.md), what is the p99 wait for a usable estimate on 400 one-core machines, with 80 analysts and
four heavy groupings? And what is the next bottleneck? Commit `0d75ffb4` had a median of 0.82 s and a p99 of 75 s there, but a p99 of 0.2 s on one
machine of 32 cores. The simulator says 1.5 s for the new policy, but its costs are a model, and 400 nodes on one machine could not even add the table.
So only 400 machines can answer.

## The answer

**On `bf8e1e12` the p99 was 4.5 s and 4.1 s, in two runs. The goal of 1.5 s is missed, even with no heavy job.** The median machine was
half idle, and no ask was queued before it was usable. The tail is now the questions that need a large part of the sample. Two worse
faults appeared: the table's sample did not build with the default timeouts, and one heavy job could neither finish nor be stopped.

Each row is one day of 120 s with two rushes, in the order in which they ran. Times are in seconds.

| Heavy jobs | Files | Asks | Usable: median | p90 | p99 | Slowest | Lookups: median; slowest | Longest gap: analysts'; heavy jobs' |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **four** | 1,000 | 474 | 1.05 | 2.5 | **4.5** | 6.7 | 5.0; 11.4 | 9.5; 18 |
| none | 1,000 | 449 | 0.48 | 1.7 | 3.3 | 4.2 | 2.6; 3.4 | 9.9 |
| **four** | 1,001 | 449 | 0.51 | 1.7 | **4.1** | 5.0 | 4.7; 20.1 | 36; 225 |
| none, disturbed | 1,001 | 476 | 0.30 | 1.2 | 2.9 | one never | 2.5; 3.6 | 6.8 |
| none, on 397 machines | 1,001 | 484 | 0.28 | 1.1 | 2.7 | 3.3 | 2.1; 3.6 | 7.4 |
| *`0d75ffb4`, four* | 16,800 | | 0.82 | | 75 | | 60; 118 | 57 |
| *`0d75ffb4`, none* | 16,800 | | 0.81 | | 5.7 | | 5.1; 15 | 15 |
| *The goal* | | | 0.3 | | 1.5 | | slowest 5 | 10 |

The fourth day was started too soon. For 53 s the third day's stuck job still ran, and that day's clean-up cancelled at least seven of the new jobs,
one before it was usable. So it was repeated. By then three idle machines had been lost, for no reason that we know.

No job failed, no submit was refused, and no checked answer was wrong. The 2,332 asks and 40 lookups were checked against the distributed oracle;
97% of first intervals held, and 96% of the first usable ones. The oracle cannot split a two-level grouping. Those 20 that finished
had a weaker check: their groups add up to the oracle's count of rows, and repeats of a query agree.

## The set-up, and how it differs from that of the 75 s

400 virtual machines of one core and 4 GiB, with `--memory 2.5GiB` and no TLS. Their network is tunnelled through the same core, their
speeds may differ twofold, and some lost a third of their time to their host. Unreplicated SeaweedFS had ten machines of four cores and an etcd of its own, and
Firstlight's etcd had three. There was no stream and no planned fault. It took 36 minutes and 274 core-hours.

So the gain over 75 s is not the scheduler's alone. The build has many other changes, and the load is not the same:

- The table is the reference one: 4 billion `compacted` rows, 68 GiB. The earlier table was partitioned, with NULLs in its keys, in 17 times as many files.
- The sample is the new default of 1/4, which is 20 GiB.
- The 80 questions are those of `bench.scale.fleet`, with no distinct count. They repeat, and one rush had warmed the caches.
- Each analyst is a user. Eight lookups a day, of one `customer_id`, are counted apart.
- The heavy jobs count shipments by their number of scans, over 14 to 30 days: 356 to 711 million inner groups. They restart as they end.
  On the first day 13 finished, in 19 to 65 s, and on the third 7, in 24 to 94 s.

## What to mend, the worst first

No remedy below has been tried.

### 1. The sample's build never ends

`sample_shuffle.rs` gives the candidates for [extreme rows](85-the-level-of-extreme-rows.md) 1/64 of the hashes, which is three of 200 reducers. When the build
did finish, those three had each spilled about 3.5 GB, where the median reducer got 0.15 GB. By the code, a sparser sample would not shrink them.

With the default timeouts the three were called slow, and moved. A node that rebuilt one took in 1 GB in 14 s, with no idle time,
and lost its lease. So the partition moved again. After 200 s the build was still at 5.2%, with 90 moves, three takeovers and over 240 GB
shuffled, and we cancelled it. At 115 s the first three partitions had made 42 of 52 moves.

With `--timeout-scale 20` it finished within 135 s, shuffling 37 GB and moving nothing. The nodes were then restarted with the default for all
that was timed. To try: spread candidates by their number, or screen them harder, since at most 2^20 are kept; and pace a rebuild's fetches so that the lease survives.

### 2. A plan made without its sample gets at most eight reducers

A heavy job that was submitted in a rush had **8 reducers for 511 million groups**. Its submit took 0.7 s, and after 0.5 s planning goes on without
the planning sample. `StateForecast::from_statistics` then caps the state at 32 MiB, whatever the table. We infer that this was the path; nothing logs it.
The same query took 24 to 44 s on five other occasions.

The six nodes that we looked at were fully busy, and held 1.3 to 2.4 GB of reducers' state each. Its partitions moved nine times, and after 240 s its
answer still rested on 0.65% of the table. **It stopped about 124 s after the clean-up that stopped the other jobs at once.** We did not find out why.
The third day's other long gaps, 36 s for a top-k job and 67 s for another heavy one, came while it ran. One store server's disk was full by then, which is another suspect for them.

### 3. Listing the table for every query

A table of up to 1,000 files is [listed for each query](115-following-a-folder.md), and this one had just 1,000. A listing took about 0.1 s alone, but 80 coordinators
share none. On the first day 75 submits took 2 s or more, which is the most that one waits for a listing. Adding one empty file turned it off, and changed no answer:

| A warm rush of 80 who stop, and nothing else | 1,000 files | 1,001 files |
| --- | --- | --- |
| Until `started`: median; slowest | 0.74; 1.97 | 0.18; 0.31 |
| Until usable: median; slowest | 1.25; 3.35 | 0.49; 2.72 |

That is one rush each; the first, cold one had a median of 1.82 s and a slowest of 5.4 s. Over a day, the listing was about half of the median and little of the p99.
A slower or faster store would change this.

### 4. The p99 itself: questions that need over 1% of the rows

| Read when usable | Asks, third day | Median | p99 | Over 1.5 s | Asks, fifth day | Median | p99 | Over 1.5 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Up to 0.2% | 254 | 0.28 | 2.0 | 8 | 272 | 0.18 | 1.07 | 0 |
| Up to 1% | 77 | 0.53 | 2.5 | 2 | 85 | 0.34 | 1.51 | 1 |
| More | 118 | 1.31 | 4.9 | 48 | 127 | 0.91 | 3.2 | 25 |

The slowest are top-k queries, and selective groupings by depot. Top-k was a tenth of the asks, but 25 of those 58 and 15 of those 26. Such a job climbs through
three to five estimates, one after another. These are the third day's, as seconds and per cent read, with the usable one last:

| Query | Estimates |
| --- | --- |
| Top customers | 0.5 s 0.025, 1.2 s 0.39, 4.0 s 6.03, 5.0 s 6.25 |
| Top scanners | 0.5 s 0.049, 1.4 s 0.78, 4.8 s 3.13 |
| Late rate by depot and service | 0.3 s 0.025, 0.7 s 0.39, 2.4 s 3.09, 4.7 s 3.13 |
| Revenue by depot, over a short period | 0.1 s 0.098, 0.9 s 1.56, 2.1 s 6.22, 2.3 s 6.25, 4.1 s 99.4 |

The step to 3% or 6% takes longer than a whole scan should: `late_by_depot` alone was exact in 1.3 and 1.4 s. In the first and third rows, the last few per cent of a
level took a further 1.0 and 2.3 s, so we infer stragglers. In a rush the median machine was 30 to 60% busy, and the busiest 100%. `slow_mapping` was
nearly every verdict: 908 of 963 on the first day. Over the two heavy days the median machine was 49% and 44% busy, about half of it in the node's process, and its
cache of columns held 200 to 250 MB. Profiles of two machines were flat, with no function over 2.2%. etcd used half a core.

We did not trace which nodes those steps waited for, nor whether on maps or reducers. That comes first. Then try going straight to the level that the first estimate calls for.

## What the benchmark needed

These were changed in a copy, and are not yet in `bench/scale`:

- Its heavy jobs have one level, and it has no lookups. All its analysts share one token, though the policy now tells users apart.
- As precautions: an analyst retries a 429, which never came; the dump is written before the scoring; and the clean-up has a timeout, and uses any node.

SeaweedFS was given eight volumes a machine. One gateway found no file that the others had, until it was restarted. Heavy jobs wrote 52 and 43 GB of
checkpoints in a day, and SeaweedFS did not give the room back in time. One server's 24 GB were full at the end of the first day, and a second's by the end of the fourth. Give it more next time.
