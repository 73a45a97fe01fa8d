# 212. The full load on 400 machines

## The question

What is the p99 wait for a usable estimate on 400 one-core machines, beside the stream, the heavy jobs and the lookups? And what happens around faults?

[Entry 200](200-the-new-policy-on-400-machines.md) had no stream and no fault, and its remedies were [tried only on 100 machines](210-what-a-wide-opening-waits-for.md).
There the full load is four times too heavy for each machine, and a quarter of it has a quarter of the stragglers, connections and reducers. The goals are stated for 400,
so no smaller cluster can answer.

## The answer

**On `301256f0` the first full day collapsed, with etcd on three machines of two cores. With eight cores each, the p99 was 5.5 and 4.9 s. The goal of 1.5 s is missed**,
and so are those for refreshes and windows. Lookups now meet theirs, and the sample builds with the default timeouts.

Each row is one run, in the order in which they ran. A day is 120 s with two rushes. Times are in seconds.

| Day | Asks | Usable: median | p90 | p99 | Slowest | Slowest lookup | Longest gap: analysts'; heavy jobs' | Window: median; latest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold: 30 s, one rush, no stream or new files | 146 | 1.04 | 4.1 | 7.2 | 10.0 | 4.1 | 5.3; 13 | |
| **1. Full, etcd on two cores** | | | | **never ended** | | | | |
| **2. Full**, after all nodes had restarted | 500 | 0.73 | 2.5 | **5.5** | 11.2 | 3.6 | 14; 17 | 2.8; 14.7 |
| **3. Full**; a machine was lost | 504 | 0.52 | 2.0 | **4.9** | 7.0 | 2.4 | 15; 45 | 2.5; 6.1 |
| 4. Full, a coordinator killed and one frozen; 399 machines | 471 | 0.49 | 1.5 | 3.7 | 5.3 | 3.2 | 13; 25 | 4.0; 23.6 |
| 5. Full, 40 of 398 machines cut off | 450 | 0.59 | 2.8 | 7.4 | 9.7 | 8.4 | 8.0; 23 | 3.8; 17.8 |
| *`bf8e1e12`, no stream, listed for each query* | 474 | 1.05 | 2.5 | 4.5 | 6.7 | 11.4 | 9.5; 18 | |
| *`bf8e1e12`, no stream* | 449 | 0.51 | 1.7 | 4.1 | 5.0 | 20.1 | 36; 225 | |
| *`0d75ffb4`, no stream* | | 0.82 | | 75 | | 118 | 57 | |
| *The goal* | | 0.3 | | 1.5 | 5 around a fault | 5 | 10 | latest 5 |

The day with two faults had the best p99, so days differ by more than one fault costs. **No gain in the p99 over `bf8e1e12` is shown**, though the load is now heavier.

No job failed. All 2,183 checked jobs and 118 windows were right, and the stream's tables held exactly the 111.2 million records that were sent. 97% of first intervals held, and 96% of the
first usable ones. **Day 1's answers and records were not checked**, since the benchmark checks at the end and we had to kill it. The collapse also cost the time for a third
day without faults that ended, and for a day without heavy jobs.

| Fault | Asks that waited then, or came within 5 s | Usable: median; slowest | Seen |
| --- | --- | --- | --- |
| A top-k job's coordinator was killed, 0.4 s into a rush | 73 | 0.73; 4.6 | The job was taken over 0.5 s later, and was usable at 3.3 s. |
| Another's was frozen for 20 s, 0.4 s into a rush | 69 | 0.62; **5.3** | The job was taken over 1 s later. The benchmark's client leaves a silent node only after 5 s. |
| 40 random machines were cut off for 41 s, within 1.2 s of a rush's start | 93 | 0.48; **9.7** | Jobs moved their work after about 3 s, and the slowest asks then took 5 to 7 s more. Lookups took up to 8.4 s. |

Alone on the cluster, the job of 6,000 maps and 200 reducers was usable in 2.2 s and exact in 8.0 s, with no gap over 3.8 s. **Its reducer was killed at 99.7%, and not at 80%**, since
its estimates went there straight from 0.1%. One partition was rebuilt, and the answer came 2 s after the kill.

## The set-up, and how it differs from that of the 75 s

The machines are as in entry 200: one core and 4 GiB, `--memory 2.5GiB`, no TLS, speeds that differ, and a network that is tunnelled through that core. Unreplicated SeaweedFS had 16 machines of two cores, and
Kafka three of one. Every machine ran a recorder of its load, counters and log, and we fetched the progress of jobs that had stood still for 7 s. Their cost is in the figures. It took 337 core-hours.

As in entry 200, and unlike the 75 s, the table is 4 billion `compacted` rows in 1,000 files with no NULLs in its keys. The sample is 1/4, and the 80 questions repeat and have no distinct count. New in this run:

- 200,000 scans a second go into a continuous query, and the table gains a file every 20 s. No analyst asks about those files' days.
- The table has samples by `customer_id` and `shipment_id`. We did not separate their part in the lookups' gain from the scheduler's.
- The heavy jobs' exact answers are checked in full. They and the stream start 10 s before the analysts, or 34 and 22 s on days 4 and 5.

This build waited 0.15 s for the listing of a small table beside a large one. `f94af62a` has since put that back to 2 s, which may slow the joins with `depots`.

The three samples took 288 s in all. The main one took 186 s and moved 78 partitions. One store server held far more than its share and was saturated, so that some reads failed after 75 to 100 s and were mapped again.

## What to mend, the worst first

### 1. An overloaded etcd stays overloaded

About 18 s into day 1, all three members ran out of processor time. Leases expired, sequencers restarted 1,789 times, and the workers were about a tenth busy. From the first minute's end no job ended.
Nine minutes in, and 70 s after we had killed every client, it was no better. We stopped all nodes, moved etcd to larger machines, and started them again.
[Entry 213](213-an-etcd-that-stayed-overloaded.md) has the analysis, and two remedies that came after this build.

On the larger machines the busiest member used 0.85 to 0.91 cores, against 0.38 on the cold day, and sent 1.5 MB a second, against 0.3. It bore the loss and return of 40 nodes. The tunnel and the host take a large part of
a small machine, so two cores left little room. Whether eight would come back from an overload is not known.

After the restart, one heavy job took about 40 s to obey its cancel. Its new coordinator gathered over 1 GB of state, stopped answering pings, and was replaced.

### 2. The slowest asks wait for a few saturated machines, or for the store

Of the 55 asks that took over 3 s on days 2 to 4, 22 were top-k queries, which are a tenth of all asks.

| Asks | What they waited for | Evidence |
| --- | --- | --- |
| 38 | A slow mapper, which was raced, often 3 to 7 s after the submit | One machine was raced in 9 of day 2's 28, and another in 8 of day 3's 20. In 91 of 109 races the machine had no idle time. The node's process had a median of 25 to 42% of it, the rest of the machine 36 to 43%, and the host took 22 to 28%. |
| 14 | `started`, for over half of the wait, and up to 6 s | Most came in day 2's first rush, 4 s after a new version of the table. The one coordinator that we looked at was half idle, with six requests queued for the store and a limit of two. |
| 3 | Something else | One was a reducer that was moved. |

The mean machine was 40 to 46% idle, but a quarter of all machine-seconds had no idle time. Heavy jobs shuffle most of the 330 to 370 GB of a day, and openings had 6% of the compute time.
We infer that the shuffle's traffic takes the core from outside the scheduler, which cannot put an opening ahead of it. A real network card would cost less.
To try: race a lane as soon as its level's median has been mapped, give openings no lanes on a node that was just raced, and pace heavy jobs' shuffle while openings wait.

Each new version of the table makes every node preload its 75 or so blocks again, since `preload.rs` forgets what it has fetched when the pin changes. The cluster fetched 58 and 20 GB on days 2 and 3.
To try: remember blocks by their file, and plan from the former version until the new one is loaded.

### 3. Windows are late when the store is slow

On days 2, 4 and 5 the latest window fell due before the first rush, and so before any planned fault. Each time, three or more sequencers were replaced as stalled while it waited. On day 4, two nodes also logged that the
shared store had had no heartbeat for 8 s. We infer that sequencers wait for a store that is busy with heavy jobs' 41 to 45 GB of checkpoints a day. That was not traced.

### 4. One cut takes in most of a heavy job

In most of the longest gaps, an answer on under 10% of the table was followed by one on 40 to 99%, with 13 to 30 GB shuffled by then. Day 2's longest had no verdict against any node, so stragglers do not explain them all. In others, up to seven
reducers were moved as slow, and rebuilt. The analysts' gaps of 13 to 15 s were all in top-k jobs that were queued for their exact answers, with 7 GB shuffled and about 1% in the answer.
We did not separate the wait for the shuffle from the evaluation. To try: bound what one cut may add by the time that the last one took.

### Lost machines are not short of memory

Two machines vanished, one on day 3 and one after day 4. In their last second they were over 90% idle, with 1.6 and 1.2 GiB free, and logged nothing. So entry 210's guess of memory does not fit these two.
No node's resident memory passed 2.3 GiB.
