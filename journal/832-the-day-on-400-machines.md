# 832: The day on 400 machines, before and after this round

## The question (written before the run)

On 400 one-core machines with 10 million rows each, does this round's build give usable estimates and exact answers
sooner than 3d0ee349: alone, with 80 analysts, with 800, and with 5% of the machines cut off in a rush? Is every answer
right? And what do the slowest asks now wait for?

One machine cannot answer this: the waits in journal 830 grow with the number of nodes, and 400 processes on 32 cores
would measure only the queue for those cores. Both builds run in turn on the same machines and files. A rehearsal on 11
machines comes first, to test the scripts.

## The answer

**The new build (`0bbefb63`) is faster alone, and slower under load.** No answer was wrong: 5,492 jobs were checked, with 1,803 exact answers compared with DuckDB's,
and no job failed. The honesty gate passed on each day in the table, with 95 to 96% of intervals holding.

## How it was run

400 virtual machines of one core and 4 GiB, etcd on three more, and SeaweedFS on 24. The table has 4 billion rows in 1,000 files, so it is not that of [entry 830](830-where-the-time-went-before.md).
Machines differ in speed by up to twice, and their network uses their core. A day lasts 60 s, with one rush of 80, 20 dashboards, four heavy jobs that restart, and 20 s of grace.
An answer that had not come by then is "never". No stream ran, and the table did not change. **Each column is one run.** It all took 280 core-hours.

The order was: old (alone, A); new (alone, A, 800, the cut, B, alone twice, B with `check_every`); old (B, 800). Each start had a warm-up of 12 s.
Days with one letter have the same asks. Only the old B followed a restart. The new B with `check_every` repeated the asks of the day just before it, so its caches were warmer:
it may overstate what the check costs. The old build had no day with a cut. On the old A, the client could not read one machine's counters.

## One job on the idle cluster

The limit is the rows' CPU over 400 cores, and two round trips of 1.3 ms. A row needs 3.5 ns in a scan, 35 in a top-k and 45 in a grouping by id. A usable estimate needs 8 million rows.
Phases are good to 0.5 s. Shares are of all machines' time until 90% had mapped. The disk took none, and the rest went to the node's other threads and to the hosts.

| Job | Build | Took, s | Limit | Mapping ended: half; 90%; last | Computing | Network, kernel | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --: | --: | --: | --- |
| Main query, until usable (8 runs) | old | 0.24 (0.22–0.27) | 0.003 | | | | | |
| | new | 0.22 (0.17–0.25) | | | | | | It still takes two rounds. |
| Main query, exact (3 runs) | old | 2.19 (2.12–2.26) | 0.038 | 1.9; 1.9; 2.2 | 2% | 8% | 86% | Waiting for others. |
| | new | **1.20** (1.12–1.57) | | 0.6; 1.1; 1.1 | 2% | 10% | 84% | The same. |
| | new, just after a day | 1.60 (1.52–1.63) | | 1.3; 1.3; 1.6 | 1% | 12% | 82% | The same. |
| | new, `check_every` 1m | 1.17 (1.09–1.28) | | 0.9; 0.9; 1.2 | 2% | 12% | 81% | The same. |
| Top 100 customers | old | 8.25; usable at 0.73 | 0.35 | 1.7; 2.2; 6.7 | 16% | 12% | 65% | Slower machines: 2.2 times the CPU for 1.1 times the chunks. |
| | new | 7.12; usable at 1.04 | | 2.1; 2.1; 4.1 | 12% | 11% | 72% | The same. |
| A grouping of a grouping by id | old | 13.4; usable at 0.94 | 0.45 | 2.4; 5.9; 10.9 | 25% | 26% | 30% | They took over chunks, and fetched them. |
| | new | 13.9; usable at 1.58 | | 2.9; 5.9; 11.4 | 20% | 26% | 36% | The same. |

The profile is finer. In the median exact run, half of the nodes had loaded the job only at 0.60 s, and 90% had mapped at 0.67. The last had at 1.10, and the answer came 0.06 s later.
All nodes together computed for 10 s, or 0.025 s each. So half of the time is getting the job to the nodes, and over a third is one straggler.
The check of the files costs a lone job nothing that we can see: every answer came within 22 ms of its last reducer.

The three samples took 184 s with the old build, and 213 with the new. Of 21 nodes whose logs we kept, the old ones had preloaded 134 to 181 s after the first build began, and the new
ones 162 to 230 s after. That is **86 to 154 s after the sample of rows was built**, beside the builds of the ids' samples. All 21 had finished before the warm-up.

## The days

Times are in seconds. A usable estimate's limit is 0.003, an analyst's exact answer's 0.01, a lookup's 0.04, and a heavy job's 0.4. A and B have 80 analysts.

| | A, old | A, new | B, old | B, new | B, new, `check_every` 1m | 800, old | 800, new | 80 and a cut, new |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Usable: median | 0.37 | 0.44 | 0.42 | 0.54 | **0.27** | 0.50 | **2.96** | 0.39 |
| p99 | 2.20 | 2.96 | 1.72 | 6.17 | 1.62 | 4.62 | **never** | 3.70 |
| slowest | 2.92 | 3.20 | 2.30 | 7.45 | 2.30 | 9.41 | 51 of 1,471 never | 4.02 |
| median until `started` | 0.13 | 0.16 | 0.15 | 0.14 | 0.085 | 0.19 | 0.78 | 0.14 |
| Analysts' exact answers that came | 50 of 50 | 50 of 50 | 64 of 64 | 64 of 64 | 64 of 64 | 194 of 346 | **40 of 346** | 50 of 50 |
| median; p90 | 6.0; 12 | 11.3; 18 | 6.8; 18 | 17.3; 37 | 9.7; 23 | 62; never | never | 28; 38 |
| A lookup: median | 0.80 | **7.4** | 0.83 | **4.9** | 0.92 | 1.14 | **12.3** | 12.3 |
| Heavy jobs that ended | 6 of 9 | 4 of 8 | 4 of 8 | 4 of 4 | 5 of 7 | 4 of 8 | 0 of 4 | 1 of 4 |
| the first four took | 25–44 | 46–61 | 33–57 | 76–80 | 58–67 | 35–60 | never | 80, or never |
| Jobs with a gap of over 10 s | 0 | 9 | 0 | 5 | 4 | 4 | 209 | 10 |
| the longest gap | 9.5 | 16 | 8.8 | **52** | **33** | 20 | **72** | 53 |
| Computing | 16% | 20% | 15% | 16% | 15% | 16% | 22% | 15% |
| The node's other threads | 8% | 12% | 8% | 12% | 10% | 13% | 20% | 11% |
| Network and kernel | 21% | 24% | 21% | 26% | 24% | 24% | 31% | 24% |
| Taken by hosts | 9% | 9% | 8% | 9% | 8% | 9% | 15% | 8% |
| Idle | 46% | 35% | 47% | 37% | 42% | 37% | 11% | 42% |
| Idle while a job was queued | 48% | 40% | 49% | 42% | 49% | 38% | 12% | 44% |
| Fetched from the store, GB | 7.8 | 59 | 15 | 72 | 33 | 7.2 | 79 | 61 |
| etcd sent, MB/s | 0.11 | 6.0 | 0.19 | 6.7 | 0.18 | 0.98 | 24 | 4.8 |
| etcd's watch events a second | 12 | 547 | 62 | 629 | 26 | 89 | 2,197 | 491 |
| Verdicts: `slow_mapping` | 542 | 5,430 | 534 | 7,054 | 2,373 | 2,731 | 17,580 | 6,209 |
| `unconfirmed` | 0 | 0 | 0 | 1 | 0 | 0 | 17 | 11 |
| `silent` | 3 | 0 | 0 | 6 | 0 | 2 | 48 | 450 |
| `lease_expired` | 0 | 0 | 0 | 0 | 0 | 0 | **69** | 1,055 |
| `unreachable`, `cut_off`, `starved` | 0 | 1 | 0 | 4 | 0 | 0 | 12 | 3 |
| `slow_reduce`, `slow_shuffle` | 0 | 4 | 0 | 5 | 6 | 0 | 0 | 7 |
| Takeovers | 1 | 0 | 0 | 1 | 0 | 1 | 18 | 9 |

The disk took none of the machines' time. In the warm-ups, where every analyst waits, the old build's median and p99 until usable were 0.46; 2.4 and 0.64; 2.4, and the new one's 0.69; 5.5.
On each old day, one or two dashboards stopped at an estimate that the engine marked usable and the benchmark did not. None did with the new build.

The cut took 20 machines away for 40 s. It needed 5 s to apply, and the first sign of it in a log is 3 s after the rush, **so most of the rush came before it**.
The rise of `unconfirmed` that the simulator forecast ([entry 810](810-admitting-by-work.md)) hardly showed. Hedges rose instead.

## Against the goals

All are missed. The new figure is the worse day's, with default settings.

| Goal | | Old | New |
| --- | --- | --- | --- |
| 80 analysts, usable: median; p99 | 0.1; 0.5 s | 0.42; 2.2 | 0.54; 6.2 |
| The main query alone, exact | 0.4 s | 2.2 | 1.2 to 1.6 |
| Idle while a job waits | under 10% | 49% | 42% |
| 80 analysts, exact: median; p90 | 1; 3 s | 6.8; 18 | 17; 37 |
| 800 analysts, exact answers with small state (all but top-k and distinct ids) within 10 s | 95% | 53% | 14% |
| The longest gap, with no fault; with 5% lost | 10 s | 20; not run | 72; 53 |
| 800 analysts, usable: p99 | 1 s | 4.6 | never |
| The slowest usable estimate around the fault | 3 s | not run | 4.0 |

Not measured: the goals for 4 and 32 nodes, 8,000 users, a stream, a changing table, reuse, 6,000 maps with a lost reducer, and 1,000 machines.

## Why it is slower

1. **The check before each exact answer loads the whole cluster.** A node asks for it by a compare-and-swap of the table's catalog entry, and the first member answers by another.
   Every node watches that entry, so each write goes to 400 nodes, at about 11 kB each, and wakes their preloading. `check_every` took etcd's output from 6.7 MB/s to 0.18.
   The 4 to 15 lookups that we profiled each day sat finished for a median of 1 to 9 s, and for up to 18 s. With `check_every` that was 8 ms. With 800 analysts healthy nodes lost their leases.
   We infer that the check is part of that, but did not run that day without it.
2. **Hedges rose four to thirteen times, and fetching with them.** Among analysts' scans with 80 analysts, those that reran 50 chunks or more made about 90% of the fetches, with a median of 290 to 360 MB each.
   We infer a loop: a hedge goes to a node that lacks the blocks, which fetches them, and so is slow. Two changes could start it: more scans are admitted at once, and a node's rate is now taken
   from its first report (`map_rate.rs`). Neither was run by itself.
3. **Heavy jobs take up to twice as long, and miss their refreshes**, with or without the check. Their profiles blame `busy_threads` for the last mapper: in one, 90% had mapped at 25 s, and the last at 64.
   The suspects are the three quarters of finishing time that brief jobs may take, asking no further senders, and the wider spacing of refreshes. None was run by itself.

The cells do seem to gain, once the check is off: the median fell from 0.42 s to 0.27. The first estimate is usable for two asks in three, up from two in five.
The p99 did not move. Of the ten slowest asks of each new day with 80 analysts, four to six were top-k, and most of the rest needed 0.8% of the table or more.
On the days with no fault, they waited far longer for reducers and threads than for the store or etcd.

## The largest remaining wait

**With the check off, it is still the queue for finishing.** Some job was queued for 80% of that day, while the machines were 49% idle. Its two slowest analysts' answers took 37 and 39 s,
and half of their nodes had not loaded them until 31 s. Admitting by work did not fill the machines: they compute for 15% of a day with either build, and spend twice that on other threads and the network.
A scan that needs 0.025 s of each machine holds its place for over a second even alone, so admitting more scans mostly adds messages and hedges.

In the order of what they should gain:

1. Ask for a check, and answer it, somewhere that only the asker and the first member read.
2. Hedge a brief scan only when that would end it sooner, counting the fetch. Give heavy jobs back their refreshes. Run each change of admission and scheduling by itself, since together they measured worse.
3. Send a wide job down a tree, and merge its results on the way up, so that it holds its place briefly.
