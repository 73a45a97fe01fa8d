# The audit's runs

[The recorders](../../tests/audit/README.md) check [the list of promises](promises.md), with every node as its own
process. Their auditor read none of the engine's code. Add each later check below, with its build, seeds and options.

## 1. The build of 96875c7, before any fix

**The extended recorders show the known bugs that they were extended for, and two further ways into known ones.** Under
crashes, pauses and partitions no acknowledged record was lost or doubled, no window had a wrong row, and the main load's
exact answers and receipts were all right. Every run exited with 1.

The runs were short. Up to four shared four cores, on a machine whose load reached 84, so the broken waits (P1, P2) may
owe something to that. The limits were not changed for it.

| Run | Recorder and options | Seed | Faults |
| --- | --- | --- | --- |
| b1 | `batch --seconds 70 --without delete_sample_indexes hostile` | 3101 | 3 |
| b2 | `batch --seconds 480 --without delete_sample_indexes hostile` | 3103 | 28, of all the other 26 kinds |
| b3 | `batch --embedded --seconds 70 --faults kill_intact pause --without sort_keys subqueries everyday_sql unions stopped_reason` | 3109 | 4, and hostile statements |
| e1 | `streams --setup embedded --seconds 70 --faults kill_node,pause_node,cut_from_peers` | 3102 | 3 |
| k1 | `streams --setup kafka --seconds 240 --without lone_fast_clock lone_slow_clock fill_log_disk` | 3107 | 15, of 14 kinds |
| t1 | `streams --setup topic --seconds 50 --fault-seconds 5 --faults kill_node,kill_broker`, with only dropped streams and backlogs of the new requests | 3110 | 4 |
| e2, e5 | `streams --setup embedded --fault-seconds 4`, for 25 and 20 s, with none of the new requests: a lone slow clock; a lone fast one | 3104, 3108 | 1 each |
| e3 | the same for 25 s, with `--faults missing_mount` | 3105 | 2 |
| e4, e6 | the same for 25 and 15 s, with `--faults fill_log_disk` | 3106, 3111 | 2 and 1 |

### Broken

| Promise | Run: broken of checked | What |
| --- | --- | --- |
| P4, sort keys | b2: 165 of 232; b1: 30 of 49 | wrong rows, or an internal error, for keys that are not selected; an inner `ORDER BY` is dropped |
| P4, subqueries | b2: 332 of 365; b1: 65 of 71 | every statement but the control |
| P4, other everyday SQL | b2: 394 of 394; b1: 82 of 82 | each of these statements was chosen for a known bug |
| P3, a union's coverage | b2: 220 of 232; b1: 35 of 35 | the other branches are not counted |
| P63 `whole_rows`, P64 `reason`, P60 `late_records` | wherever they were checked | not built yet |
| P1 | b2: 1 of 247 | a small union had no answer for 79 s, across five faults |
| P2 | b2: 8 of 1,715 | 10.1 to 14.2 s, each during a fault; five were of unions |
| P31 | b2: 1 class of 27 | 2.2% far off, from blocks, where only some files are sorted |
| P47, P44 | k1: 3 of 13 queries failed, so 637 windows never came; e1: 2 of 12 | a changed lookup table, and a value that cannot be cast |
| P50, P33 | k1: 1 query's windows, and 2 queries' tables; e1: 1 table | unreadable once the joined file has changed |
| P50 | k1: 4 of 4 readings; t1: 4 of 4; e1: 3 of 4 | windows are unreadable once their stream is dropped |
| P50 | 1 in each streams run that ended | a program's job has no `windows_JOB` |
| P60 | k1: 206 of 1,515 records; e1: 135 of 1,183; t1: 49 of 1,095 | a backlog in order is late, with `--idle 1h` |
| P43 | e5: 9,372 of 44,957 records | fresh records are late after a lone fast clock |
| P42 | e2: 14,026 records | fresh records are `future` under a lone slow clock |
| P47, P23, P33, P22 | e3: 3 of 13 batch queries failed, and 84 requests were refused; the run never ended | a node without its mount fails continuous queries for good |
| P22, P38 | e4: the run never ended, and one node died | after a full disk under the nodes' logs the stream does not recover; a node that starts meanwhile exits with 101 |
| P48, P23, P22 | e6: the stream never settled, and 2 of 49 batch queries were given up | the same fault, until every node was restarted. By hand: the table then lacked 0 of 6,780 acknowledged records. |
| P38, P65 | b3: 3 of 14 processes passed 1.25 budgets, and the watchdog killed 2; 1 node of 5 was still busy at the end | hostile statements |
| P1, P2, P16, P22, P30, P34, P35, P37 | b3: 12 of 67 jobs never ended, 7 of 45 clients heard no ending, and waits reached 230 s | ordinary jobs beside those statements; no answer that came was wrong |

Two of these go beyond what was known:

- **A lookup table that changes between a submit's 200 and the first window fails the query**, with no restart or fault
  (e1, 2 s after the submit; k1). It is now the query `lookups_changed_at_once`.
- **A node without its mount does not only hide records.** It also ends running continuous queries, and gives final
  refusals to good ones, with the embedded metadata too (e3).

### Held

| Promise | Checks in b2, none broken | | Promise | Checks in k1, none broken |
| --- | ---: | --- | --- | ---: |
| P4, P35 exact answers of the main load | 385 | | P7 the same window for every reader | 6,054 |
| P5 receipts recompute | 1,679 | | P8 no acknowledged record is lost | 96,685 |
| P6 never backward | 2,157 | | P8 none counts twice | 99,512 |
| P16 jobs outlive a restart | 452 | | P8 a backlog's records count once | 1,515 |
| P18 same bytes | 259 | | P43 none that came in time is late | 72,087 |
| P19, P20 one history, nothing older | 9,934 | | P44 a window equals DuckDB's | 1,564 |
| P27 outputs are whole | 329 | | P52 a dropped stream takes nothing, and starts empty | 10 |

Every other check of those runs held too.

### Whether the checks can fail, and pass

The streams' checker found all 15 planted errors in e1's record. The batch checker found all 18 in b1's.
This build cannot
pass P62 or `late_records`, so k1's record was mended by hand to what the contract asks: both then passed, and both failed
once one window was spoilt. P63, P64, the windows of a dropped stream, the backlogs, the lookups and most of the new
statements **have never been seen to pass**, so a failure on a fixed build may be the check's own.

The recorders' older checks are as they were, with two changes that the contract asks for: a union's coverage counts
`whole_rows`, and a window may have an `error` if, and only if, DuckDB cannot compute it either. The streams' recorder no
longer waits for the last window of a query that has already failed. It crashed at the end of e3 and e4, when the stream
had not recovered in 180 s; that is mended, and those two runs' tables were never judged.

### Not exercised

- The fault `delete_sample_indexes`, whose known bugs would have hidden others; most of the streams' kinds on the
  embedded and `topic` set-ups, and 14 kinds on Kafka; the new faults together with the new requests, or on Kafka.
- Hostile statements on etcd, or beside continuous queries. Hostile batches, PostgreSQL sessions and programs.
- A single misdated record in a backfill; a backfill across an outage with the default `--idle`; a missing mount with
  etcd; flipped bits in a stream's files; upgrades, backups and loss of power; `--retention`; memory over a long ingest.
- Bad files and formats of tables; the Python client, the page and Ray.
- P10 to P13, P25, P40, P53 to P58, and nearly all of P66 to P80, which the recorders do not check.

## 2. The build of 8d7aa8b, after the first fixes

**No record was lost or doubled, and no answer or window was wrong. One promise was broken: P2, the refresh within 10 s.**
Nothing was left out of these runs, so the batch runs had hostile statements beside the ordinary ones. A second auditor,
who wrote neither the engine nor the recorders, ran each seed once. Up to four runs shared eight of 32 cores, on a
machine whose load was 85 to 224. The limits were not changed for it.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| b4 | `batch --seconds 300` | 4211 | 17 | 441 s | P2: 5 of 942 |
| b5 | `batch --seconds 300` | 4216 | 17 | 453 s | P2: 1 of 1,416 |
| b6 | `batch --seconds 110 --faults kill_two delete_sample_indexes store_away`, the three kinds that those two missed | 4218 | 6 | 183 s | none |
| k2 | `streams --setup kafka --seconds 300` | 4212 | 12 | 436 s | none |
| k3 | `streams --setup kafka --seconds 260`, with 11 kinds of fault of etcd, Kafka and the logs' disk | 4217 | 14 | 413 s | none |
| t2 | `streams --setup topic --seconds 240 --fault-seconds 8`, with 9 kinds of fault of the services and the logs' disk, and a lone fast clock | 4215 | 13 | 389 s | none |
| e7 | `streams --setup embedded --seconds 110 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock` | 4213 | 5 | 224 s | none |
| e8 | `streams --setup embedded --seconds 150 --wrong-clock 3600` | 4214 | 7 | 275 s | none |

### Broken

| Run | Job | Wait | Fault | Load |
| --- | --- | --- | --- | --- |
| b4 | a union; a join in stages | 10.4 s; 13.3 s | a node cut from its peers | 148 |
| b4 | two unions | 10.4 s; 10.9 s | a deaf node | 128 |
| b4 | a union | 10.5 s | a paused node woke, and was then cut from the store | 145 |
| b5 | a program | 10.6 s | nodes killed during a recovery, just after etcd had lost its quorum | 193 |

In the first four, the nodes' logs show that the work was moved within 4 s of the fault, and that doing it again took the
rest. The other two were not diagnosed. No test shows these every time, so they are [listed as
unconfirmed](../bugs/unconfirmed.md). Whether they also happen on quiet cores is not known.

Before these runs, three short ones tried the recorders on an earlier build (seeds 4201 to 4203; the last was cut short
when this build was ready). The batch one got wrong values for six everyday statements, all of which this build passes.
It also broke P1, in 1 of 50: a small union had no answer for 20.9 s, which is [an open
bug](../bugs/jobs-union-has-no-early-estimate.md).

### Held

| Promise | Checks in b4 and b5 | | Promise | Checks in the five streams runs |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 296 | | P7 the same window for every reader | 54,163 |
| P3 coverage, with unions' | 2,228 | | P8 no acknowledged record is lost | 620,450 |
| P4, P35 exact answers of the main load | 470 | | P43 none that came in time is late | 518,910 |
| P4 sort keys, subqueries, everyday SQL | 1,086 | | P44 a window equals DuckDB's | 11,974 |
| P5 receipts recompute | 2,228 | | P50 windows outlive their stream | 832 |
| P6 never backward | 2,960 | | P51 just the topic's committed messages | 148,332 |
| P16 jobs outlive a restart | 541 | | P60 a backlog in order is on time | 7,403 |
| P38 memory within 1.25 budgets | 35 | | P60 `late_records` add up | 112 |
| P63 `whole_rows`; P64 `reason` | 74; 110 | | P62 just the impossible windows fail | 279 |

Every other check held too, so each check that the first audit had never seen pass has now passed.

### Changes to the checks

Two were made stricter before these runs: see [the changed tests](../bugs/changed-tests.md). `--corrupt` missed one of its
15 errors, which it had planted in a second copy of a window that the checker did not read. Both now use the first copy,
and all 15 are found.

### Not exercised

- Commits after 8d7aa8b, a quiet machine, batch jobs on the embedded stores, and `--plant`.
- Many kinds of fault on the embedded and `topic` set-ups, and `stutter_node`, `kill_most`, `silence`, `kill_store` and
  `lone_fast_clock` on the `kafka` one.
- All that the first audit lists after its first item, except for hostile statements on etcd.

## 3. The build of 52ca643, after the last fixes

**No record was lost or doubled, and no answer or window was wrong. Two promises were broken: P38, memory within 1.25
budgets, and P1, a first answer in 20 s.** A third auditor, who wrote neither the engine nor the recorders, ran each seed
once and left nothing out. Each run had four of 32 cores, on a machine whose load was 24 to 48.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| b7 | `batch --seconds 300` | 9301 | 16 | 430 s | P38: 1 of 24 |
| b8 | `batch --embedded --seconds 300` | 9305 | 20 | 394 s | P38: 4 of 43; P1: 1 of 281 |
| k4 | `streams --setup kafka --seconds 300` | 9302 | 19 | 444 s | none |
| e9 | `streams --setup embedded --seconds 110 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock` | 9303 | 5 | 209 s | none |
| e10 | `streams --setup embedded --seconds 100 --wrong-clock 3600` | 9304 | 5 | 186 s | none |

### Broken

**P38.** Five processes reached 1.27 to 1.52 times their 768 MiB. Each peak came with the hostile statement `cross_join`,
`SELECT count(DISTINCT a.id * 7 + b.id * 1000003) FROM half a, trips b`, in 3 of the 12 times that it became a job. No
node died or reached twice its budget, and no ordinary job failed. The record does not show what held the memory, and
the second audit did not see this, so it is not known whether it is new. It is [an open bug](../bugs/security-cross-join-passes-the-budget.md).

| Run | Peaks | When | Load |
| --- | --- | --- | --- |
| b8 | 1.31 | 2 s after the submit, before any of the job's work was moved | 35 |
| b8 | 1.27, 1.33, 1.52 | 11 to 14 s after the submit; the coordinator was paused, so the job had moved and the cancel was late | 45 |
| b7 | 1.30 | 3.5 s **after the cancel**, on the job's former coordinator, which had been cut from its peers until then | 33 |

**P1.** A small union's first answer was its exact one, after 21.1 s, at a load of 35. Its coordinator was killed 8 s in,
and doing the work again took 13 s. That such a union has no estimate is [an open
bug](../bugs/jobs-union-has-no-early-estimate.md).

### Held

| Promise | Checks in b7 and b8 | | Promise | Checks in the three streams runs |
| --- | ---: | --- | --- | ---: |
| P2 a refresh in 10 s | 3,425 | | P7 the same window for every reader | 28,834 |
| P4 exact answers of the main load | 785 | | P8 no acknowledged record is lost | 348,146 |
| P4 sort keys, subqueries, everyday SQL | 1,653 | | P8 none counts twice | 355,339 |
| P5 receipts recompute | 3,356 | | P43 none that came in time is late | 282,231 |
| P6 never backward | 4,472 | | P44 a window equals DuckDB's | 6,319 |
| P63 `whole_rows` | 145 | | P62 just the impossible windows fail | 143 |

Every other check held too.

### Not exercised

- The `topic` set-up, a quiet machine, `--plant` and `--corrupt`.
- The kinds of fault that these seeds did not reach: b7 had 16 kinds, b8 13, k4 18, and the embedded streams runs 7.
- All that the first audit lists after its first item, except for hostile statements on etcd.

## 4. The build of c552c11, after the scheduler's last fix

**No record was lost or doubled, and no answer or window was wrong. Two promises were broken: P2, the refresh within 10 s,
and P23, that a temporary fault fails no job.** A fourth auditor, who wrote neither the engine nor the recorders, ran each
seed once and left nothing out. The runs took turns on six of 32 cores, which they shared with some tests, on a machine
whose load was 45 to 86.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| b9 | `batch --seconds 300` | 6401 | 17 | 420 s | P2: 4 of 1,356 |
| k5 | `streams --setup kafka --seconds 300` | 6402 | 17 | 459 s | none |
| e11 | `streams --setup embedded --seconds 110 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock` | 6403 | 5 | 213 s | none |
| e12 | `streams --setup embedded --seconds 150 --wrong-clock 3600` | 6404 | 8 | 256 s | P23: 1 of 137 |
| t3 | `streams --setup topic --seconds 150 --fault-seconds 8` | 6405 | 12 | 293 s | none |

### Broken

| Promise | What | Fault | Cause |
| --- | --- | --- | --- |
| P2 | the command waited 10.3 s, while its job went on | two of five nodes cut from the others | Its node's timeouts were stretched. [Reproduced](../bugs/jobs-busy-node-is-slow-to-see-a-partition.md), with waits of up to 43 s. |
| P2 | a plain HTTP client waited 12.5 s, while its job went on | the same | Probably that, or [a wait at each cut-off node](../bugs/jobs-plain-client-tries-cut-off-nodes.md), which was reproduced too. |
| P2 | a program's client waited 11.9 s | the same, 4 s after a storm | The job was still recovering when it lost its coordinator, and it lost another node 2.5 s later. |
| P2 | a union in stages waited 12.5 s, until the fault was healed | one link down, between two nodes that were not its coordinator | Not traced. None of its work was moved in 13 s, though other jobs' was in 2 to 7 s. It is [unconfirmed](../bugs/unconfirmed.md). |
| P23 | a query with a large result failed | the store was full for 38 s | [The write is given up after 20 s](../bugs/jobs-full-store-fails-a-large-result.md), by design. |

### Held

| Promise | Checks in b9 | | Promise | Checks in the four streams runs |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 242 | | P7 the same window for every reader | 40,358 |
| P4 exact answers of the main load | 354 | | P8 no acknowledged record is lost | 473,413 |
| P4 sort keys, subqueries, everyday SQL | 759 | | P43 none that came in time is late | 397,064 |
| P5 receipts recompute | 1,310 | | P44 a window equals DuckDB's | 8,619 |
| P6 never backward | 1,751 | | P51 just the topic's committed messages | 120,874 |
| P38 memory within 1.25 budgets | 19 | | P62 just the impossible windows fail | 214 |

Every other check held too.

### Not exercised

- Commits after c552c11, batch jobs on the embedded stores, a quiet machine, `--plant` and `--corrupt`.
- The kinds of fault that these seeds did not reach.
- All that the first audit lists after its first item, except for hostile statements on etcd.

## 5. The build of a37584c, after the round's last fixes

**No record was lost or doubled, and no answer or window of these runs was wrong. One promise was broken: P2, the refresh
within 10 s.** A fifth auditor, who wrote neither the engine nor the recorders, ran each seed once and left nothing out. Five
runs went side by side, each on six or seven of 32 cores, beside the full test suite. The load rose from 10 to 126, and was
mostly over 50.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| b10 | `batch --seconds 300` | 9801 | 16 | 423 s | P2: 2 of 1,399 |
| b11 | `batch --embedded --seconds 300` | 9802 | 18 | 407 s | P2: 4 of 1,538 |
| k6 | `streams --setup kafka --seconds 300` | 9803 | 17 | 465 s | none |
| t4 | `streams --setup topic --seconds 200 --fault-seconds 8` | 9804 | 11 | 334 s | none |
| e13 | `streams --setup embedded --seconds 110 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock` | 9805 | 5 | 206 s | none |
| e14 | `streams --setup embedded --seconds 150 --wrong-clock 3600` | 9806 | 8 | 244 s | none |

### Broken

| Run | Job | Wait | Fault | Load |
| --- | --- | --- | --- | --- |
| b10 | a union; a program | 14.0 s; 13.3 s | two of five nodes came back from a partition, and were killed 5 s later | 111 |
| b11 | a program; a percentile; a large join | 12.6 s; 11.4 s; 10.1 s, from the end of a storm | a node was killed 3 s after that storm | 68 |
| b11 | a union in stages | 10.4 s | its coordinator was killed, 4 s after the last fault had healed | 74 |

Each client kept hearing `status` events, so it was the job that was slow. These are therefore not the two open bugs of
clients that are cut off. They resemble [the unconfirmed waits](../bugs/unconfirmed.md) on a starved machine, but were not
traced in the nodes' logs.

### Held

| Promise | Checks in b10 and b11 | | Promise | Checks in the four streams runs |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 510 | | P7 the same window for every reader | 38,345 |
| P4 exact answers of the main load | 696 | | P8 no acknowledged record is lost | 569,794 |
| P4 sort keys, subqueries, everyday SQL | 1,541 | | P43 none that came in time is late | 479,002 |
| P5 receipts recompute | 2,846 | | P44 a window equals DuckDB's | 8,762 |
| P6 never backward | 3,820 | | P51 just the topic's committed messages | 196,750 |
| P38 memory within 1.25 budgets | 57 | | P62 just the impossible windows fail | 250 |

Every other check held too. Queries by hand found that this build breaks P67 for
[`date_diff` of text with an offset](../bugs/sql-offset-dropped-outside-comparisons.md), and for
[a subquery with no alias](../bugs/sql-subquery-without-alias.md).

### Not exercised

- Commits after a37584c, a quiet machine, `--plant` and `--corrupt`.
- The kinds of fault that these seeds did not reach.
- All that the first audit lists after its first item, except for hostile statements on etcd.

## 6. The build of 63367c5

**No record was lost or doubled, and no answer or window was wrong. One promise was broken: P2, the refresh within 10 s,
twice, both during one slow node.** A sixth auditor, who wrote neither the engine nor the recorders, ran each seed once and
left nothing out. The runs had six cores to themselves, on a machine whose load rose to 178. Each batch run filled those
cores alone; the streams runs went two at a time.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| b12 | `batch --seconds 300` | 15701 | 18 | 570 s | P2: 2 of 1,598. P22, P30 and P65 failed through the recorder's own fault. |
| b13 | `batch --embedded --seconds 240` | 15702 | 15 | 339 s | none |
| k7 | `streams --setup kafka --seconds 240` | 15703 | 13 | 401 s | none |
| t5 | `streams --setup topic --seconds 200 --fault-seconds 8` | 15704 | 15 | 338 s | none |
| e15 | `streams --setup embedded --seconds 110 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock` | 15705 | 5 | 197 s | none |
| e16 | `streams --setup embedded --seconds 150 --wrong-clock 3600` | 15706 | 10 | 274 s | none |

### Broken

From 256.1 s of b12, the fault `slow_node` let n2 run for 50 ms of each second. **No node found it starved for 5.0 s**,
which is more than the 4 s that the refresh timer leaves for a fault.

| Job | Last answer | Work moved | Next answer | Wait |
| --- | --- | --- | --- | --- |
| a union, whose coordinator was n2 | 252.9 s | 262.2 s | 264.2 s | 11.3 s: 3.2 before the fault, 6.0 until n2 handed over, and 2.0 to recover |
| a percentile, with a reducer on n2 | 256.1 s | 261.7 s | 266.3 s | 10.2 s: 5.6 until the reducer moved, and 4.6 to rebuild it |

- **Finding a starved node is slow, on quiet cores too.** With one job on five otherwise idle nodes, the same fault moved a
  reducer after 4.5 to 5.5 s in 6 trials of 14. In the other 8 the job ended without a move, and no wait of the 14 was over
  6 s. By reading, `Probe::is_starved_after` wants 700 ms of evidence. The slow node gets one tick a second, which counts
  for at most 300 ms, and its peers divide their own ticks by its stretch. So the lateness that shows the fault also delays
  the verdict.
- **The rebuild probably waited for the node that it had just left.** It fetched from all five nodes and mapped nothing
  again. Its answer came within 70 ms of the ends of three other jobs that had left n2, just as n2 had a turn to run.
  `Peers::shuffle_holders` includes a starved node, and `Search::is_over` waits for a holder for 3 s times the reducer's
  own allowance. This is inferred: none of those 14 trials fetched retained parcels.

Both have since been reproduced. [The wait in a rebuild](../bugs/jobs-rebuild-waits-for-a-starved-node.md) is fixed for queries, and
[the slow verdict](../bugs/jobs-starved-node-is-found-late.md) is open.

The fifth audit's waits followed kills and partitions, so this does not explain them. Here the longest around such a fault
was 9.1 s.

### A fault of the recorder

In b12 the hostile `cross_join` was accepted just before `kill_all`. `ask_hostile` tried its cancel ten times in one
second, found no node, and gave up. So the job rightly outlived the restart, and went on with its 720 million pairs. Its
coverage rose from 12% to 100% while the recorder waited, but it had not ended. The checker then reported a job that hangs
(P22), checkpoints and spills that were left (P30) and four busy nodes (P65). **So b12 says nothing about P30 and P65.**
The recorder now repeats that cancel until a node answers, but b12 has not been run again.

### Held

| Promise | Checks in b12 and b13 | | Promise | Checks in the four streams runs |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 557 | | P7 the same window for every reader | 36,962 |
| P4 exact answers of the main load | 756 | | P8 no acknowledged record is lost | 469,669 |
| P4 sort keys, subqueries, everyday SQL | 1,450 | | P43 none that came in time is late | 406,205 |
| P5 receipts recompute | 2,954 | | P44 a window equals DuckDB's | 8,643 |
| P6 never backward | 3,921 | | P51 just the topic's committed messages | 111,395 |
| P38 memory within 1.25 budgets | 56 | | P62 just the impossible windows fail | 204 |

Every other check held too.

### Not exercised

- Commits after 63367c5, `--plant` and `--corrupt`.
- The kinds of fault that these seeds did not reach, among them `cut_pair` and `minority_with_etcd`, which were behind the
  fourth audit's waits.
- All that the first audit lists after its first item, except for hostile statements on etcd.

## 7. The build of 90131a2

**No record was lost or doubled, and no answer or window was wrong. Two promises were broken, once each: P2, the refresh
within 10 s, and P20, one plan through any node.** A seventh auditor, who wrote neither the engine nor the recorders, ran
each seed once and left nothing out. All six runs went side by side on 32 cores, beside a fault test. The load was 64 to 111
during the faults.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| b14 | `batch --seconds 240` | 16801 | 14 | 434 s | P20: 1 of 2,860 |
| b15 | `batch --embedded --seconds 240` | 16802 | 15 | 395 s | P2: 1 of 952 |
| k8 | `streams --setup kafka --seconds 220` | 16803 | 13 | 435 s | none |
| t6 | `streams --setup topic --seconds 200 --fault-seconds 8` | 16804 | 15 | 433 s | none |
| e17 | `streams --setup embedded --seconds 110 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock` | 16805 | 5 | 217 s | none |
| e18 | `streams --setup embedded --seconds 150 --wrong-clock 3600` | 16806 | 6 | 277 s | none |

### Broken

**P20.** A job with a receipt ran from 196.4 to 197.6 s of b14, and its `started` had a `plan`. Read again at 296 s, its
`started` had none. Its exact answer was the same, and right. `started_event` leaves the plan out on purpose if an index
cannot be read, and says nothing. The table was added at 191.3 s, while `delete_sample_indexes` was deleting, so that is
probably how its index went. This is inferred: the record does not name the deleted files. It is near to [the loss of both
indexes](../bugs/jobs-both-indexes-are-lost.md), but that entry is about a running job that fails. The contract says that with
`--receipt`, `started` has the plan.

**P2.** In b15 a union in stages had no refresh for 13.3 s, at a load of 86. Its last answer came at 30.5 s. By 39.7 s it
had told its client that the next was late. A node with its reducers and maps was killed at about 39.5 s, and the work was
moved at 39.7 s. The next answer came at 43.8 s. So 9 s had gone before the kill, and recovery took 4.1 s. Why the first part
was slow was not traced; another node had come back with an empty disk at 33.7 s.

### Held

| Promise | Checks in b14 and b15 | | Promise | Checks in the four streams runs |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 226 | | P7 the same window for every reader | 37,928 |
| P4 exact answers of the main load | 344 | | P8 no acknowledged record is lost | 463,407 |
| P4 sort keys, subqueries, everyday SQL | 1,030 | | P43 none that came in time is late | 400,820 |
| P5 receipts recompute | 2,004 | | P44 a window equals DuckDB's | 8,125 |
| P6 never backward | 2,552 | | P51 just the topic's committed messages | 152,391 |
| P38 memory within 1.25 budgets | 47 | | P62 just the impossible windows fail | 208 |

Every other check held too, among them P30 and P65 on etcd, about which b12 said nothing.

### Not exercised

- A quiet machine, `--plant` and `--corrupt`. Neither broken case was run again.
- The kinds of fault that these seeds did not reach. The batch runs had no outage of the store.
- All that the first audit lists after its first item, except for hostile statements on etcd.

## 8. The build of 5510eb5

**No record was found lost or doubled, and no answer or window was wrong; but one run's tables were never judged. P2, the
refresh within 10 s, was broken, and tracing it showed that P65 is too. Two runs that were starved of processor time broke
promises of progress.** An eighth auditor, who wrote neither the engine nor the recorders, ran each seed once and left nothing
out. b16 and b17 had eight cores, which they shared with compilers. The others had four. The machine's load was 26 to 214.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| b16 | `batch --seconds 240` | 17001 | 12 | 432 s | P2: 4 of 899 |
| b17 | `batch --embedded --seconds 240` | 17002 | 14 | 333 s | P2: 5 of 1,112 |
| k9 | `streams --setup kafka --seconds 220`, beside t7 | 17003 | 13 | 1,013 s | P48: 1 of 2; P23: 2 of 84; P22 |
| t7 | `streams --setup topic --seconds 200 --fault-seconds 8`, beside k9 | 17004 | 13 | 1,005 s | P48: 2 of 2; P23: 9 of 91; P47: 3 of 17; P50: 2 readings; P22 |
| e19 | `streams --setup embedded --seconds 110 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock` | 17005 | 5 | 245 s | none |
| t8 | `streams --setup topic --seconds 110 --fault-seconds 8`, alone, since t7 could not be judged | 17006 | 7 | 365 s | none |
| b18 | `batch --seconds 110 --faults store_away store_slow cut_from_store minority_with_etcd` | 17007 | 5 | 251 s | P2: 1 of 356 |

### Broken

**P2 and P65.** Eight of the nine late refreshes of b16 and b17 overlap the hostile `cross_join`, which ran for an eighth of the
time. With no fault, that statement makes another user's small query wait for up to 4.9 s of the node's processor time, where
250 ms is promised. It is [a new open bug](../bugs/jobs-large-distinct-count-keeps-its-thread.md). The recorder's own check of
P65 looks only at ended statements. Whether this also explains earlier audits' waits is not known.

| Run | Jobs | Wait | Fault | Cause |
| --- | --- | --- | --- | --- |
| b16 | a union in stages; a program | 12.6 s; 10.3 s | `slow_node` | The work was moved after 7.5 s: [the slow verdict](../bugs/jobs-starved-node-is-found-late.md). `cross_join` ran. |
| b17 | three unions | 10.7 to 13.6 s | `slow_node` | The same, after 5.0 to 6.5 s. `cross_join` ran. |
| b16 | a union in stages | 11.9 s | a node was dead, but the job had recovered | `cross_join` ran for 6.5 s of it, and no job at all ended for 5.4 s. |
| b17 | a union; a program | 10.2 s; 11.5 s, from the restart | `kill_all`, and another kill 7 s after the restart | `cross_join` ran for 6.3 s of the first recovery, which had not ended by the second kill. |
| b16 | a union in stages | 11.1 s | `cut_pair` | The work was moved after 5.2 s: [a new open entry](../bugs/jobs-one-link-down-delays-a-refresh.md). |
| b18 | a union | 12.7 s | `minority_with_etcd` | 4.3 s had gone before the fault, and the work was moved 2.2 s after it. Redoing it took 6.2 s, on three nodes and busy cores, as in [the unconfirmed waits](../bugs/unconfirmed.md). |

**k9 and t7.** These two shared four cores, and for five minutes the auditor's own probes ran there too. The cores were never
idle, and at one look about 30% of their time was stolen. After the last fault had healed, the nodes still logged for minutes
that etcd had not answered within 2 s. Sequencers kept restarting, and since an outage is not silence, idle watermarks stood still.
The recorder's 180 s ran out. By the code and the evidence, the other failures are requests that it gave up, or that got a
503. No job was seen to fail. Whether the nodes' retries prolonged the overload is [unconfirmed](../bugs/unconfirmed.md).

- k9 lacked only its first copy of the tables. It was judged again with the last copy standing for both, and every check of
  records and windows held. So it says nothing about P16.
- **t7 has no copy of its tables, so it says nothing about P8, P43, P44's values or P51's messages.** The stream counted 166,968
  records, and 166,957 had been acknowledged. Three more were sent with no sure reply. The four sends that reached the
  producer's timeout hold just eight records, which the producer may have written twice. That would account for all eleven,
  but the topic was not read, so it is not shown. In t8 the tables held just the topic's messages.

### Held

| Promise | Checks in b16 and b17 | | Promise | Checks in k9, e19 and t8 |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 284 | | P7 the same window for every reader | 21,459 |
| P4 exact answers of the main load | 410 | | P8 no acknowledged record is lost | 249,474 |
| P4 sort keys, subqueries, everyday SQL | 1,080 | | P43 none that came in time is late | 172,025 |
| P5 receipts recompute | 2,038 | | P44 a window equals DuckDB's | 5,641 |
| P6 never backward | 2,652 | | P51 just the topic's committed messages | 93,887 |
| P38 memory within 1.25 budgets | 47 | | P62 just the impossible windows fail | 105 |

Every other check held too, and so did all but P2 in b18, in which the store was slow once and away twice.

### Not exercised

- Commits after 5510eb5, a quiet machine, `--wrong-clock`, `--plant` and `--corrupt`. The `kafka` set-up was not run alone.
- The kinds of fault that these seeds did not reach.
- All that the first audit lists after its first item, except for hostile statements on etcd.

## 9. The build of 7fefdd6, after the last fixes

**No record was lost or doubled, and no answer or window was wrong. One promise was broken: P2, the refresh within 10 s, in 4
of 1,527 waits, by at most 1.1 s.** A ninth auditor, who wrote neither the engine nor the recorders, ran each seed once and left
nothing out. The five runs went side by side, each on seven cores of its own, but e20 on four. The load rose to 109.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| b19 | `batch --seconds 200` | 17101 | 11 | 328 s | P2: 1 of 715 |
| b20 | `batch --embedded --seconds 200` | 17102 | 13 | 321 s | P2: 3 of 812 |
| k10 | `streams --setup kafka --seconds 160` | 17103 | 8 | 346 s | none |
| t9 | `streams --setup topic --seconds 140 --fault-seconds 8` | 17104 | 6 | 323 s | none |
| e20 | `streams --setup embedded --seconds 110 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock` | 17105 | 5 | 212 s | none |

### Broken

| Run | Jobs | Wait | Fault | Cause |
| --- | --- | --- | --- | --- |
| b20 | many groups; a program | 11.1 s; 10.4 s | `slow_node`, 4.5 s after a restart of every node | The node found itself starved after 5.1 s, and the work was moved after 6.7 and 6.2 s: [the slow verdict](../bugs/jobs-starved-node-is-found-late.md). |
| b20 | a large join | 10.9 s | `corrupt_samples`, with its kill | 5.4 s had gone when the work was moved, just after the kill. Redoing it took 5.5 s. `cross_join` ran for about 6 s of the wait, and no client's job ended for 6.4 s. |
| b19 | a program | 10.7 s | `minority` | 3.5 s had gone before the fault, and the work was moved 1.9 s after it. Redoing it took 5.3 s, on three nodes. `cross_join` ran for about 6 s of the wait. |

The last two look like [the distinct count that keeps its thread](../bugs/jobs-large-distinct-count-keeps-its-thread.md), but
only the overlap says so, and so they are [unconfirmed](../bugs/unconfirmed.md). That open bug also breaks P65, which the recorder
checks only for ended statements.

### Held

| Promise | Checks in b19 and b20 | | Promise | Checks in k10, t9 and e20 |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 213 | | P7 the same window for every reader | 20,763 |
| P4 exact answers of the main load | 291 | | P8 no acknowledged record is lost | 308,034 |
| P4 sort keys, subqueries, everyday SQL | 794 | | P43 none that came in time is late | 248,210 |
| P5 receipts recompute | 1,573 | | P44 a window equals DuckDB's | 4,762 |
| P6 never backward | 1,980 | | P51 just the topic's committed messages | 123,478 |
| P38 memory within 1.25 budgets | 46 | | P62 just the impossible windows fail | 118 |

Every other check held too, among them P20, which the seventh audit found broken, and P22, P23, P47, P48 and P50, which the
eighth's starved runs broke. The `kafka` and `topic` runs had cores of their own this time, so that overload was not tried again.

### Not exercised

- A quiet machine, `--wrong-clock`, `--plant` and `--corrupt`. No broken case was run again.
- The kinds of fault that these seeds did not reach. The store was slow once in b19, but never away.
- All that the first audit lists after its first item, except for hostile statements on etcd.

## 10. The build of 5cdc591

**No record was lost or doubled, and no answer or window was wrong. P2, the refresh within 10 s, was broken in 21 of 1,544
waits, the longest of 26.6 s, and tracing them found a new bug. One streams run overran the recorder's patience.** A tenth
auditor, who wrote neither the engine nor the recorders, ran each seed once and left nothing out. Two runs at a time shared
seven cores, at times with a compiler or the checkers. The machine's load was 63 to 212, and at one look a quarter of its
time was stolen.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| b21 | `batch --seconds 200` | 17201 | 11 | 436 s | P2: 10 of 570 |
| b22 | `batch --embedded --seconds 200` | 17202 | 12 | 351 s | P2: 7 of 629 |
| k11 | `streams --setup kafka --seconds 160 --wrong-clock 7200` | 17203 | 0 | 152 s | not judged: S3 refuses such a clock, so that node did not start, and said why |
| t10 | `streams --setup topic --seconds 140 --fault-seconds 8` | 17204 | 8 | 378 s | none |
| e21 | `streams --setup embedded --seconds 110 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock` | 17205 | 6 | 247 s | none |
| b23 | `batch --seconds 110 --faults store_away cut_from_store kill_etcd_quorum` | 17206 | 5 | 262 s | P2: 4 of 345 |
| k12 | `streams --setup kafka --seconds 160 --wrong-clock 600` | 17207 | 7 | 584 s | P48: 1 of 2; P23: 2 of 58; P22 |
| k13 | `streams --setup kafka --seconds 80 --fault-seconds 8 --wrong-clock 600`, since k12 could not judge P16 | 17208 | 5 | 306 s | none |

### Broken

| Run | Jobs | Wait | Fault | Cause |
| --- | --- | --- | --- | --- |
| b22 | a top-k, a large join, a union, a distinct count | 12.2 to 26.6 s | `storm`, then `pause` | Their work went to the one node that was left, and stayed there: [a new open bug](../bugs/jobs-rebuild-stays-on-a-busy-survivor.md). |
| b21, b23 | eight unions | 10.5 to 14.6 s | `pause_etcd_leader`; none | While `cross_join` ran, no job at all ended for 5.7 and 6.2 s: [the distinct count that keeps its thread](../bugs/jobs-large-distinct-count-keeps-its-thread.md). |
| b21, b22 | three unions, a program, a large join | 10.0 to 11.4 s | `minority_with_etcd`, `kill_two`, `kill_old` | The work was moved within 2 s of the fault. `cross_join` ran for 4 to 7 s of each wait, but only that overlap blames it. |
| b21 | two unions | 10.1 s, from the restart | `kill_all`, and another kill 6 s after the restart | Two recoveries in a row. |
| b21 | a program; a union | 12.5 s; 14.8 s | `slow_node` just after `storm`; `deaf` | [Not traced](../bugs/unconfirmed.md). |

**k12.** After the last fault, the backlog's sender was still working through its round, one batch at a time, and batches often took
seconds. That used up the recorder's 180 s, so it gave up on the watermark and on its first copy of the tables without waiting for
either. Those are all of its failures: the watermark was moving meanwhile, and no job was seen to fail. Judged again with the last
copy standing for both, every check of records and windows held. So it says nothing about P16.

### Held

| Promise | Checks in b21 to b23 | | Promise | Checks in t10, e21, k12 and k13 |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 115 | | P7 the same window for every reader | 26,471 |
| P4 exact answers of the main load | 151 | | P8 no acknowledged record is lost | 289,171 |
| P4 sort keys, subqueries, everyday SQL | 694 | | P43 none that came in time is late | 209,602 |
| P5 receipts recompute | 1,596 | | P44 a window equals DuckDB's | 5,722 |
| P6 never backward | 1,916 | | P51 just the topic's committed messages | 69,835 |
| P38 memory within 1.25 budgets | 63 | | P62 just the impossible windows fail | 111 |

Every other check held too. In b23 the store was away twice, and no job failed.

`--plant` found all 18 errors in b21's record, and `--corrupt` 14 of 15 in e21's. The fifteenth, half a batch in a provisional
answer, fell on a batch that was sent again without a key, which the check rightly leaves out. Planted by hand in the next
provisional answer, it was found.

### Not exercised

- Commits after 5cdc591, a quiet machine, and a node of our own Kafka topics whose clock is over an hour fast.
- The kinds of fault that these seeds did not reach. No broken case was run again.
- All that the first audit lists after its first item, except for hostile statements on etcd.

## 11. The build of b4008e8

**No promise was broken.** An eleventh auditor, who wrote neither the engine nor the recorders, ran each seed once and left nothing
out. Two runs went at a time, each on six cores. The machine's load was 49 to 112.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| t11 | `streams --setup topic --seconds 140 --fault-seconds 8` | 17301 | 7 | 307 s | none |
| b24 | `batch --seconds 180` | 17302 | 10 | 312 s | none |
| k14 | `streams --setup kafka --seconds 140 --fault-seconds 8` | 17303 | 7 | 285 s | none |
| e22 | `streams --setup embedded --seconds 110 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock` | 17304 | 5 | 220 s | none |

### Held

| Promise | Checks in b24 | | Promise | Checks in t11, k14 and e22 |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 76 | | P7 the same window for every reader | 21,684 |
| P2 a refresh in 10 s | 705 | | P8 no acknowledged record is lost | 306,812 |
| P4 exact answers of the main load | 97 | | P43 none that came in time is late | 275,354 |
| P4 sort keys, subqueries, everyday SQL | 302 | | P44 a window equals DuckDB's | 4,872 |
| P5 receipts recompute | 660 | | P51 just the topic's committed messages | 153,557 |
| P6 never backward | 878 | | P62 just the impossible windows fail | 123 |

The fixes since the tenth audit met five wrong clocks, two missing mounts, a paused store, and the death of one broker and of all.
Queries run by hand beside the audit [did find differences from DuckDB](../bugs/sql-subquery-reads-a-widened-column.md), against P67.

### Not exercised

- `storm`, `slow_node` and `kill_all`, behind the tenth audit's longest waits. Its open bugs are not fixed; this seed did not meet them.
- An old copy of the store under a running node, and a deposed Kafka leader that goes on answering. Two of the fixes were for those.
- The other kinds of fault that these seeds did not reach, `batch --embedded`, `--wrong-clock`, `--plant` and `--corrupt`.
- All that the first audit lists after its first item, except for hostile statements on etcd.

## 12. The build of 9613366

**In the recorded runs no record was lost or doubled, and no answer or window was wrong. P2 was broken in 1 of 2,958 waits, and
a second checker found jobs that fail for memory. Cases written from the code broke more: four give wrong answers or windows.**
A twelfth auditor, who wrote neither the engine nor the recorders, ran each seed once. Two runs went at a time, each on four
cores, which the second checker and the cases shared. The machine's load rose from 5 to 102.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| b25 | `batch --seconds 200` | 17401 | 11 | 300 s | none |
| k15 | `streams --setup kafka --seconds 180 --fault-seconds 8` | 17402 | 10 | 328 s | none |
| t12 | `streams --setup topic --seconds 160 --fault-seconds 10 --faults cut_broker,pause_broker,kill_kafka,kill_node,cut_from_kafka,pause_store,kill_everything,stutter_node` | 17403 | 9 | 300 s | none |
| b26 | `batch --embedded --seconds 150 --faults storm slow_node kill_all delete_sample_indexes corrupt_samples kill_in_recovery kill_old drain` | 17404 | 10 | 237 s | P2: 1 of 742 |
| e23 | `streams --setup embedded --seconds 170 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock,fill_disk,pause_all,kill_all,silence` | 17405 | 9 | 273 s | none |
| b27 | `batch --seconds 150 --faults store_away cut_pair cut_from_store kill_etcd_quorum minority deaf delete_sample_indexes` | 17406 | 7 | 239 s | none |
| k16 | `streams --setup kafka --seconds 200 --fault-seconds 8 --wrong-clock 600 --faults cut_broker,pause_broker,kill_everything,kill_etcd,pause_etcd,kill_store,cut_one_way,drain_node,pause_all,silence,fill_log_disk,cut_node` | 17407 | 11 | 520 s | P23: 1 of 84; P22 |
| b28 | `batch --seconds 200 --faults kill_intact kill_empty pause isolate cut_from_etcd kill_etcd_leader pause_etcd_leader pause_etcd_quorum store_slow storm` | 17408 | 10 | 295 s | none |
| k17 | `streams --setup kafka --seconds 130 --fault-seconds 6 --faults kill_most,kill_all,pause_node,cut_from_peers,kill_etcd_member,pause_etcd_member,cut_node,silence,drain_node` | 17409 | 11 | 270 s | none |

Together these struck every kind of fault that the two recorders have, at least once.

A second checker, written afresh, used four nodes of 256 MiB, which it killed, paused, drained and restarted every few seconds.

| Run | Load | Seed | Faults | Broken |
| --- | --- | --- | --- | --- |
| h1 | 3.4 million records and 12 continuous queries, embedded | 17411 | 17 | P47: 1 of 12 queries |
| h2 | 4.4 million records, on etcd, with a smaller distinct count in the query that had failed | 17412 | 28 | none |
| r1 | 221 batch jobs with stages, large results and outputs, embedded | 17421 | 52 | P67 or P23: 19 failed |
| r2 | 151 such jobs, on etcd | 17422 | 45 | P67 or P23: 17 failed |

### Broken

| Run | Promise | What happened | Cause |
| --- | --- | --- | --- |
| b26 | P2 | A union waited 10.1 s, around `slow_node`. | The node was first found starved after 5.0 s: [the slow verdict](../bugs/jobs-starved-node-is-found-late.md). |
| h1 | P47 | A distinct count that ran well live failed when it started from the past. | [A group's limit adds up all panes](../bugs/windows-large-group-ends-a-query.md). A restart over a backlog of a topic does the same. |
| r1, r2 | P67 | `row_number()` by a key, over 1.2 million rows, ran out of memory: 13 times in r2, and in the 7 failures that r1 printed. | New. Under 4 million rows it is held whole, and it fails alone too. |
| r2 | P23 | The top 700,000 of those rows ran out of memory four times. | Not traced. Alone it failed in one of six tries. |

These came from cases that were written from the code. Each but the last has a control that passes.

| Promise | What happened |
| --- | --- |
| P9, P14, P60 | A load of old records is made late by a slow link, or by several frozen nodes that sequence nothing. Both pass for silence. |
| P9, P14, P60 | So do the 30 s in which batches are refused after a freeze of over four minutes. |
| P4, P59 | `now()` is the date of the node that takes the submit, so one wrong clock gives a wrong exact answer. |
| P43 | On an existing topic with the broker's timestamps, a slow broker makes good records `future`. |
| P38, P47, P50 | A query of small windows that catches up on 4 million records takes a node to three times its memory, and can be failed for it. |
| P22, P52 | A named query that is submitted just after its stream was made again gets the old stream's job. |
| api.md | A job that has just been accepted may be missing from the list of jobs. |

All 41 tests of the known open bugs were run too, and each still shows its bug.

**k16.** After the last fault, three queries waited 93 to 145 s for the node with the wrong clock. That used up the recorder's 180 s, so
it gave up its first copy of the rejected lines at once. No job failed. The likely cause is the recorder's: libfaketime moves
`timespec_get` but not `cnd_timedwait`, so that node's Kafka client can wait ten minutes too long. That would explain k12 as well.
Judged again with the last copy standing for both, every other check held.

### Held

| Promise | Checks in b25 to b28 | | Promise | Checks in k15 to k17, t12 and e23 |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 490 | | P7 the same window for every reader | 47,456 |
| P4 exact answers of the main load | 695 | | P8 no acknowledged record is lost | 535,042 |
| P4 sort keys, subqueries, everyday SQL | 1,623 | | P43 none that came in time is late | 439,821 |
| P5 receipts recompute | 3,148 | | P44 a window equals DuckDB's | 10,106 |
| P6 never backward | 3,926 | | P51 just the topic's committed messages | 93,821 |
| P38 memory within 1.25 budgets | 82 | | P62 just the impossible windows fail | 227 |

The recorders' other checks held too: P3, P16, P18 to P23, P26, P27, P29 to P37, P39, P41, P42, P45 to P50, P52, P60 and P63 to P65.
In the second checker, 1,943 windows, 741 looks at the stream's table, 229 results and 107 outputs were all right. Two results in r1
came in another order under `--small-rows`, which P18 does not cover, so r2 compared only like with like. Some 110 forms of
continuous query were also run by hand; those that were accepted and could be compared agreed with DuckDB.

`--plant` found all 18 errors in b28's record, and `--corrupt` all 15 in e23's.

### Not exercised

- A quiet machine. An old copy of the store, a store that stays full, and a slow link to Kafka met only their own tests, with no load.
- P10 to P13, P25, P40, P53 to P58, and nearly all of P66 to P80. P9, P14, P15, P17, P24, P28, P59 and P61 have no count of their own,
  and were judged only through the checks above.
- The rest of what the first audit lists after its first item, except for hostile statements on etcd.

## 13. The build of 30da563, after the round's last fixes

**No promise was broken.** A thirteenth auditor, who wrote neither the engine nor the recorders, ran each seed once and left nothing
out. Two runs went at a time, each on six cores. The machine's load was 33 to 85.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| e24 | `streams --setup embedded --seconds 110 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock` | 17501 | 6 | 210 s | none |
| t13 | `streams --setup topic --seconds 140 --fault-seconds 8` | 17502 | 8 | 286 s | none |
| b29 | `batch --seconds 180` | 17503 | 10 | 275 s | none |
| k18 | `streams --setup kafka --seconds 140 --fault-seconds 8` | 17504 | 8 | 277 s | none |

### Held

| Promise | Checks in b29 | | Promise | Checks in e24, t13 and k18 |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 195 | | P7 the same window for every reader | 21,990 |
| P2 a refresh in 10 s | 972 | | P8 no acknowledged record is lost | 310,951 |
| P4 exact answers of the main load | 283 | | P43 none that came in time is late | 260,232 |
| P4 sort keys, subqueries, everyday SQL | 497 | | P44 a window equals DuckDB's | 5,097 |
| P5 receipts recompute | 982 | | P51 just the topic's committed messages | 128,927 |
| P6 never backward | 1,313 | | P62 just the impossible windows fail | 134 |

The streams met four wrong clocks, a missing mount, two full log disks, a paused store, two cut brokers, a pause of all nodes, and twice
the death of every process. The batch jobs met damaged samples, an absent and a slow store, cut links, `storm` and `kill_all`.

### Not exercised

- `slow_node`, behind the twelfth audit's one late refresh. That audit's second checker and its cases from the code were not run again.
- The triggers of many of the last fixes, such as an old copy of the store, a topic that was cut short, a slow upload, a freeze of
  minutes and a backlog of millions of records. These runs say nothing about those fixes, or about the bugs that are still open.
- The other kinds of fault that these seeds did not reach, `batch --embedded`, `--wrong-clock`, `--plant` and `--corrupt`.
- All that the first audit lists after its first item, except for hostile statements on etcd.

## 14. The build of 9bfe988f

**In the recorded runs no record was lost or doubled, and no answer or window was wrong. But disk errors failed queries, and a case
written from their cause gives a reader a wrong window. P2 was broken in 78 of 3,750 waits, and P24 once.** A fourteenth auditor, who
wrote neither the engine nor the recorders, ran each seed once. Up to three runs shared six cores, and the machine's load was 14 to 140.

| Run | Recorder and options | Seed | Faults | Broken |
| --- | --- | --- | --- | --- |
| b30 | `batch --nodes 3 --seconds 260`, with 11 kinds of fault | 17601 | 14 | P2: 12 of 787 |
| k19 | `streams --setup kafka --nodes 2 --seconds 300 --fault-seconds 14` | 17602 | 13 | none |
| b31 | `batch --embedded --seconds 300` | 17603 | 17 | P2: 9 of 1,041 |
| t14 | `streams --setup topic --nodes 6 --seconds 260 --fault-seconds 40`, with 6 kinds | 17604 | 6 | P24: 1 of 15 |
| e25 | `streams --setup embedded --seconds 200`, with new faults of links and nodes | 17606 | 13 | none |
| e26, e27 | the same, with disk errors; e27 also with kills and damaged checkpoints | 17607, 17612 | 7, 10 | P23: 2 of 116, 2 of 228 |
| k20 | `streams --setup kafka --seconds 330`, with new faults of links, nodes and services | 17608 | 13 | none |
| b32 | `batch --seconds 230`, with new faults of all four sorts | 17609 | 13 | P2: 52 of 663; P22, P30, P65 |
| b33 | `batch --embedded --seconds 200`, with disk errors | 17611 | 11 | P23: 2 of 154; P37: 3 of 91; P33 and P2 once |
| h3 | a new checker: the command, Python and psycopg, with `--retention 40s` and their connections reset | 17610 | 24 | none |
| e28 | `streams --setup embedded --seconds 130 --fault-seconds 4`, with a missing mount, full disks and wrong clocks | 17613 | 6 | none |
| b34 | `batch --seconds 130`, with 8 kinds, such as `store_away`, `store_slow` and `kill_all` | 17614 | 8 | P2: 4 of 458 |

The new faults were added for these runs only, as were five more continuous queries, with medians, ranks and a `ROLLUP`.

- **Links:** random resets, lost packets, flipped bits between nodes, and lost replies from etcd, Kafka, the store and peers.
- **Nodes:** all drained at once, a second node with a frozen one's name, two more that come and go, a folder wiped under its node,
  and a stopped cluster's stores replaced by copies.
- **Services:** etcd's leases revoked, its history compacted, its leader moved and its quota's alarm raised; a broker that lost its partitions.
- **Disk errors:** one node's `fsync`, `rename`, `open`, `stat` and reads fail now and then, or its writes stall.

### Broken

| Run | Promise | What happened | Cause |
| --- | --- | --- | --- |
| e26, e27, b33 | P23, P37 | Five queries and three builds of samples failed: "the index of table … is gone". | New: [a listing leaves out a file whose `stat` fails](../bugs/store-failed-stat-passes-for-a-lost-object.md). |
| a case | P7 | A reader got a dead coordinator's copy of a window. | The same. |
| b33 | P33 | A good `output` got 400. | New: [an error is taken for a bad path](../bugs/programs-failed-stat-refuses-an-output.md). |
| b33 | P23 | A mapper failed three times, since its node's `open` did. | P77 allows that, but the tries are all on one node, and four others were healthy. |
| b30, b31, b33 | P2 | 22 waits of 10.2 to 18.5 s, all but two around a fault. | Not traced. Most were of unions. |
| b34 | P2 | Four waits of 10.5 to 11.2 s, around `isolate`, 5 s after a restart of all nodes. | In the one traced, the work moved after 2 s, and redoing it took 7 s. |
| b32 | P2 | 11 waits of up to 33.4 s overlap an outage of all nodes or of etcd, which the checker did not know as such. 41 others took up to 24.1 s. | 36 of the 41 came beside the statement below. |
| t14 | P24 | A continuous program gave no window in a cut of 40 s. | Its reducers left that node within 2 s, but it was 85 s behind after earlier faults, and fell further. Not traced further. |

**b32.** A hostile distinct count lost the reply to its submit, so the recorder never cancelled it. It was still running at the end, which
accounts for P30, P65 and one failure of P22. The other four are clients that gave up while still getting estimates; their jobs finished.

**e25.** Two of the new queries were misjudged at first. One's rows were held to an order that it did not ask for, and were right when judged
again. The other's last two windows were not yet published at its cancel; later runs made them shorter. Seed 17605 ended early, when the
machine refused to lower a node's limit on open files, so that fault was dropped.

### Held

| Promise | Checks in b30 to b34 | | Promise | Checks in the seven runs of streams |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 262 | | P7 the same window for every reader | 87,071 |
| P4 exact answers of the main load | 358 | | P8 no acknowledged record is lost | 1,093,469 |
| P4 sort keys, subqueries, everyday SQL | 1,815 | | P43 none that came in time is late | 809,992 |
| P5 receipts recompute | 3,570 | | P44 a window equals DuckDB's | 21,338 |
| P6 never backward | 4,787 | | P51 just the topic's committed messages | 240,900 |
| P38 memory within 1.25 budgets | 95 | | P62 just the impossible windows fail | 418 |

The recorders' other checks held too. In h3, 1,099,865 records counted once (P73), two readers each got all 200 windows (P72), and
125 large results and 52 outputs were right (P27, P35, P68). `--corrupt` found all 15 errors in e28's record.

### Not exercised

- A quiet machine, a loss of power, a shortage of open files, a slow link, `--wrong-clock` and `--plant`.
- An old copy of the store or of etcd, a topic that was cut short, a freeze of minutes, upgrades, and the tests of the known open bugs.
- P10 to P13, P25, P40, P53 to P58, and most of P66 to P80.

## 15. The build of 900f6cbf, after the round's last fixes

**No record was lost or doubled, and no answer or window was wrong. P2 was broken in 5 of 625 waits.** A fifteenth auditor, who wrote
neither the engine nor the recorders, ran each seed once and left nothing out. Two runs went at a time, each on six cores. The machine's
load was 39 to 107.

| Run | Recorder and options | Seed | Faults | Took | Broken |
| --- | --- | --- | --- | --- | --- |
| b35 | `batch --seconds 180` | 17701 | 9 | 314 s | P2: 5 of 625 |
| t15 | `streams --setup topic --seconds 140 --fault-seconds 8` | 17702 | 7 | 301 s | none |
| k21 | `streams --setup kafka --seconds 140 --fault-seconds 8` | 17703 | 9 | 280 s | none |
| e29 | `streams --setup embedded --seconds 110 --fault-seconds 4 --faults missing_mount,fill_log_disk,lone_fast_clock,lone_slow_clock` | 17704 | 5 | 207 s | none |

### Broken

| Run | Promise | What happened | Cause |
| --- | --- | --- | --- |
| b35 | P2 | Two unions and a large join had five waits of 10.6 to 12.6 s. Three came while `minority_with_etcd` cut off two of the five nodes, and two ran into the `kill_two` that followed. The load was 75 to 107. | Not traced, so it is not known whether an open bug explains them. |

### Held

| Promise | Checks in b35 | | Promise | Checks in t15, k21 and e29 |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 65 | | P7 the same window for every reader | 18,680 |
| P4 exact answers of the main load | 86 | | P8 no acknowledged record is lost | 283,694 |
| P4 sort keys, subqueries, everyday SQL | 261 | | P43 none that came in time is late | 235,982 |
| P5 receipts recompute | 482 | | P44 a window equals DuckDB's | 4,498 |
| P6 never backward | 767 | | P51 just the topic's committed messages | 104,380 |
| P23 no job fails | 119 | | P62 just the impossible windows fail | 120 |

The recorders' other checks held too. The streams met four wrong clocks, two missing mounts, a full log disk, cut links, a pause of all
nodes, the death of a broker and of etcd, and twice that of every process. The batch jobs also met damaged samples, a paused etcd and a drain.

### Not exercised

- The fourteenth audit's added faults, among them the disk errors behind its failed queries and its wrong window, and its new checker.
  These runs say nothing about the fixes for those, or about the bugs that are still open.
- `storm`, `slow_node`, `kill_all`, an absent or slow store, and the other kinds of fault that these seeds did not reach.
- `batch --embedded`, `--wrong-clock`, `--plant` and `--corrupt`, and all that the fourteenth audit lists as not exercised.

### The last build

A tester then ran `batch --seconds 120` once on the build of 961e2a6f, with seed 17801, seven faults and nothing left out, on six cores at a load of 19 to 33.
No promise was broken, in 120 exact answers, 565 receipts and 613 waits among other checks; the streams' recorder was not run again.

## 16. The build of bf8e1e12

**No record was lost or doubled, and no answer or window was wrong. P2 was broken in 3 of 4,033 waits, and one last answer had no
receipt.** A sixteenth auditor, who wrote neither the engine nor the recorders, made each run once, with seed 1799405797. It left nothing out
and changed no check, and read the engine's code only to trace a failure. Three runs went at a time. The load was 49 to 174, on 32 cores.

| Run | Recorder and options | Faults | Took | Broken |
| --- | --- | --- | --- | --- |
| b36 | `batch --cached --seconds 480` | 28, of all 27 kinds | 685 s | P2: 1 of 1,931; P5: 1 of 2,029 |
| k22 | `streams --setup kafka --seconds 550` | 30 | 754 s | none |
| e30 | `streams --cached --setup embedded --seconds 350` | 18 | 481 s | none |
| b37 | `batch --seconds 480` | 28, of all 27 kinds | 621 s | P2: 2 of 2,102 |

### Broken

| Run | Promise | What happened | Cause |
| --- | --- | --- | --- |
| b36 | P5 | During `store_away`, a job with `until_error` and `receipt` read all of a cached table. It ended as `stopped`, at a coverage of 1, with the warning about unchecked files, but with no receipt, basis or intervals. Its rows equal DuckDB's exact answer. | `coordinator/driver.rs` relabels an exact answer whose files are not confirmed, as the last release does too. No document exempts that answer from having a receipt, so the check stays. |
| b36 | P2 | A program waited 15.1 s, at a load of 129. Its new coordinator was killed 9 s after `kill_all` had healed, before it had recovered. | The second recovery took 6.5 s. The job was `queued` for part of both; whether that slowed them was not traced. |
| b37 | P2 | A large join waited 10.4 s, between `store_slow` and `minority`, at a load of 116. Another waited 10.2 s, between `kill_all` and `kill_old`, at a load of 65. | Both were `queued`, and had waited over 4 s when the next fault struck; its recovery took 5 to 6 s more. So a queued job's 5 s between refreshes likely leaves too little for a fault. Not traced further. |

### Held

| Promise | Checks in b36 and b37 | | Promise | Checks in k22 and e30 |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 893 | | P7 the same window for every reader | 51,575 |
| P4 exact answers of the main load | 1,330 | | P8 no acknowledged record is lost | 535,619 |
| P4 sort keys, subqueries, everyday SQL | 2,952 | | P43 none that came in time is late | 451,412 |
| P5 the receipts that came recompute | 4,170 | | P44 a window equals DuckDB's | 9,743 |
| P6 never backward | 5,583 | | P24 windows go on while one process is away | 15 |
| P23 no job fails | 1,700 | | P62 just the impossible windows fail | 252 |

The recorders' other checks held too, and both cached runs used the cache. Clients got 875 `queued` statuses, but no submit got 429.
`--corrupt` found all 15 errors in e30's record.

### Not exercised

- The changes after this build. Among them are the turn of a job that waits for memory, the paths by which a stream's files are read, and
  the choice of a sample's levels.
- Most of the new promises, P81 to P102: [the list](promises.md) says which parts. No recorder has a lake's table, a compaction, a lost
  file, a cut-over, a text table with doubtful values, an upgrade or a restore.
- A quiet machine, `streams --setup embedded` without `--cached`, `--setup topic`, `batch --embedded`, `--wrong-clock` and `--plant`.
- The fourteenth audit's added faults, P10 to P13, P25, P40, P53 to P58, and most of P66 to P80.

## 17. The build of 301256f0

**No record was lost or doubled, no answer or window was wrong, and no job failed. P2 was broken in 1 of 3,920 waits. Both batch runs
also report P33 once, through an error of the checker.** A seventeenth auditor, who wrote neither the engine nor the recorders, made each
run once, with seed 1799415580, left nothing out and changed no check. All seven went at once, at a load of 42 to 162 on 32 cores.

The first five are those of `make audit`. Only `topic` adds partitions, and this seed puts `change_builds` 29th of 31 faults with Kafka,
which k23 did not reach. So the last two were added, before any result was known.

| Run | Recorder and options | Faults | Took | Broken |
| --- | --- | --- | --- | --- |
| b38 | `batch --seconds 480` | 29, of all 27 kinds | 639 s | P2: 1 of 1,926; P33: 1 of 1,266 |
| b39 | `batch --cached --seconds 480` | 29, of all 27 kinds | 645 s | P33: 1 of 1,348 |
| k23 | `streams --setup kafka --seconds 550` | 25 | 708 s | none |
| e31 | `streams --setup embedded --seconds 350` | 17, with one change of builds | 486 s | none |
| e32 | the same with `--cached` | 17, with one change of builds | 480 s | none |
| t17 | `streams --setup topic --seconds 350` | 17, while 4 partitions became 9 | 520 s | none |
| k24 | `streams --setup kafka --seconds 240 --faults change_builds,change_builds,kill_node,kill_broker` | 9, with four changes of builds | 395 s | none |

### Broken

| Run | Promise | What happened | Cause |
| --- | --- | --- | --- |
| b38 | P2 | A program waited 10.9 s, at a load of 131. The node that its client was reading from was killed 5 s after `kill_all` had healed, before the job had recovered. | The second recovery took 5.9 s. b36 had the same pattern. Not traced further. |
| b38, b39 | P33 | A submit got 400, "There is no table named churn". | **The reply was right.** The table had been dropped 7 and 9 s before, and its new `add` was waiting for the store. The client sends one key three times at once, and one refusal was noted 4.5 and 0.3 ms after the `done` of another. `accepted_at` in `check.py` takes any `done` for an acceptance, even a refused one, so it did not excuse the last. The check has not been mended. |

### Held

| Promise | Checks in b38 and b39 | | Promise | Checks in the other five |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 824 | | P7 the same window for every reader | 103,329 |
| P4 exact answers of the main load | 1,310 | | P8 no acknowledged record is lost | 1,266,168 |
| P4 sort keys, subqueries, everyday SQL | 2,668 | | P44 a window equals DuckDB's | 19,663 |
| P5 receipts recompute | 4,185 | | P103 a topic has each window once | 1,142 |
| P6 never backward | 5,421 | | P104 a webhook gets each window | 1,873 |
| P23 no job fails | 1,671 | | P105 an alteration stays | 99 |
| P89 estimates improve | 62 | | P106 retention | 11,856 |

The recorders' other checks held too, and both cached runs used the cache. Clients got 869 `queued` statuses, and no 429. Of the 112 jobs that
no fault met, the slowest had a usable estimate after 7.8 s.

### Can the authors' own checks fail?

Yes, but P105 and P106 are narrower than their promises, and `--corrupt` plants no error for them or for P103. So twelve were planted by hand
in k24's record. Nine were found: a topic's window repeated, missing or out of order; a webhook's missing, or repeated with another body; a lost
column; a record that expires early, or never; and a window without its record. These three were missed:

- **An acknowledged record of the expiring stream that never appears.** P106 judges only records that some read of the table saw. By hand, each
  of the 2,364 acknowledged ones was in a read of the table or in a window; 17 only in a window.
- **Every alteration is refused.** P105 skips replies other than 200. All 99 here were 200.
- **A new lateness or retention is lost.** P105 compares only columns, and only in the replies to later alterations, so not after the last restart.

By reading:

- P89 skips a job without two estimates that are far enough apart, and a run in which it judged none would pass. It asks for 0.8 of the
  width where theory gives at most 0.5, so it finds frozen intervals but not slow ones.
- The webhook that is down never comes back, so nothing checks that its windows were kept.
- `change_builds` swaps in the same code with another fingerprint. Nodes' logs show both, but no check demands that a job moved.

`--corrupt` found all 16 errors in k24's record.

### Not exercised

- The changes after this build: among them a wide opening's refresh after a recovery, the wait for a small table's listing, and read-only transactions.
- Views, saved tables, alerts, lakes, compactions, `as_of`, a migration, and a batch client during an upgrade: [the list](promises.md) names their tests.
- With Kafka, `drain_node`, `cut_from_store` and `pause_all`; the last also with the embedded stores.
- A quiet machine, `batch --embedded`, `--wrong-clock` and `--plant`, and the fourteenth audit's added faults.

## 18. The build of 4af79e33

**This audit is incomplete: three shortened recorders and the migration ended, and no cluster of `make chaos` did.** In those, no record
was lost or doubled, and no answer or window was wrong. P2 was broken five times, and P39 once. An eighteenth auditor, who wrote none of
the engine, [extended the recorders](promises.md#added-for-the-build-of-4af79e33), and had nine minutes for the runs. Each was made once,
all together, beside CI. The load was 3,300 to 4,500 on 32 cores for most of that time, and at first the machine could start no more threads.

| Run | Recorder and options | Seed | Faults | Checks | Broken |
| --- | --- | --- | --- | ---: | --- |
| b40 | `batch --cached --seconds 237` | 1799427964 | 10 | 9,282 | P2: 5 of 451; P39: 1 of 10 |
| b41 | `batch --seconds 120 --upgrade-from` the release, a54b7bf1 | 1799427967 | 3, of which one was the upgrade | 697 | none; two jobs started again by themselves |
| k25 | `streams --setup kafka --seconds 237` | 1799427963 | 9 | 588,021 | none |
| m1 | `migration --rounds 4` | 1799427963 | 12 waves of kills, each before the migration had logged its end | 4 rounds | none |

- **P2.** The waits were 10.1 to 15.4 s, during `slow_node`, `kill_empty` and `cut_from_peers`. They were not traced.
- **P39.** Two nodes failed one probe of `/readyz` 7 s after `store_slow`, just after all had passed one. Both logged that etcd was not
  answering at about that time, and both were ready after the next fault. The load is the likely cause.

### Runs that gave no verdict

The uncached batch run, both embedded streams runs, the streams' upgrade from the release, and three clusters of `make chaos` could not
start processes or threads (`EAGAIN`). Some of their nodes exited with a panic, and others with an error. A fourth cluster, with Kafka,
was stopped unjudged after nine minutes.

On the release, one cluster of `make chaos` passed 27 faults (seed 900) in 8.6 minutes, and 10.8 of CPU. At that rate its 1,000 faults
need about seven hours of CPU.

### Trials on the release

- **A retention deleted nothing** in `streams --setup embedded --seed 11 --seconds 60`, which broke P106 for 25 records. With 20 s, all 106
  records were there 166 s after the first. The likely cause, by reading `window_driver.rs`: each new coordinator waits a fresh 60 s before it
  moves its job's pin, so a job that moves more often never moves it. No test shows this yet. P106 held in k25.
- **`regr_slope` was called a value so far, but differed from its receipt**, in two estimates of a growing table (`batch --seed 11
  --seconds 90`, P5). It is now an estimate with an interval, and that check held in b40.

### Can the checks fail?

`--corrupt` found all 25 errors, of which 9 are new, and `--plant` all 14 new ones for saved tables, versions and upgrades. The rest of
`--plant` was not run, and that includes three new errors, for P33, P93 and P109. No error is planted for the migration.
`accepted_at` no longer takes a refusal for an acceptance. No record with that false alarm was at hand to try it on.

### Not exercised

Later commits, a quiet machine, most kinds of fault, `--setup topic`, a roll back to the release, and what the list calls unchecked.
`streams --upgrade-from` has never run to its end.

## 19. The build of aaa63125, the final engine

**No check was broken, under 24 faults. The runs were shortened** to 170 s of faults each, from the 350 to 550 s of `make audit`, so each met
only a minority of the kinds of fault. A nineteenth auditor, who wrote none of the code, made each run once, on a fresh seed, with no
`--without` and no change to a check. The three went at once, on six cores each, at a load of 10 to 35 on 32 cores.

| Run | Recorder and options | Seed | Faults | Took | Checks | Broken |
| --- | --- | --- | ---: | ---: | ---: | ---: |
| b42 | `batch` | 1799430468 | 9 | 273 s | 14,651 | 0 |
| e33 | `streams --setup embedded` | 1799430469 | 9 | 282 s | 599,702 | 0 |
| k26 | `streams --setup kafka` | 1799430470 | 6 | 316 s | 542,181 | 0 |

Most of the streams' checks are of single records. Among all checks were 632 exact answers (P4), 708 waits for a refresh (P2), 170,685
acknowledged records (P8) and 3,709 windows held against DuckDB (P44). Of the 27 jobs that no fault met, the slowest had a usable estimate after 10.3 s.

### Not exercised

- Most kinds of fault in each run: with Kafka, `kill_node` and `kill_broker` among them. So few waits do not show that b38's breach of P2 is gone.
- `--cached`, `--setup topic`, `batch --embedded`, `--upgrade-from`, the migration, `--plant` and `--corrupt`.

## 20. The build of e303c87b

**No record was lost or doubled, and no answer or window was wrong. P2 was broken in 10 of 2,571 waits, P49 once, and P24 seven times in a
further run.** A twentieth auditor, who wrote none of the engine, made each run once, left nothing out and changed no check. The first five are
those of `make audit`, at full length, with seed 1799433269. They went at once, on six cores each, but shared those with builds: the load was 150 to
210 on 32 cores during most faults. The last two had seed 1799436380, a load of up to 1,100, and a build of about 22e0b15c, with the new reader of Kafka.

| Run | Recorder and options | Faults | Took | Broken |
| --- | --- | ---: | ---: | --- |
| b43 | `batch --seconds 480` | 23 | 704 s | P2: 6 of 1,343 |
| b44 | `batch --cached --seconds 480` | 24 | 703 s | P2: 4 of 1,228 |
| k27 | `streams --setup kafka --seconds 550` | 18 | 740 s | none |
| e34 | `streams --setup embedded --seconds 350` | 17 | 541 s | none |
| e35 | the same with `--cached` | 17 | 540 s | P49: 1 of 3 |
| t18 | `streams --setup topic --seconds 350` | 13 | 762 s | none |
| k28 | k24's options, with `--upgrade-from` the release, a54b7bf1 | 5, with a roll forward and one back | 711 s | P24: 7 of 10 |

### Broken

| Run | Promise | What happened | Cause |
| --- | --- | --- | --- |
| b43 | P2 | A program waited 36.8 s. It was rebuilding after `kill_all` when `minority` struck, and had to begin again when that healed. | New, and since fixed: [a healed minority deposes healthy coordinators](../bugs/jobs-healed-minority-takes-jobs.md). That cost the last 14 s at most; it was late already. |
| b43, b44 | P2 | Six waits of 10.1 to 11.7 s, around kills and partitions. | The work moved within 4.2 s of the fault, and the refresh came 1.3 to 7.9 s later. Up to 4.4 s had passed before the fault. |
| b43, b44 | P2 | Two of 10.6 and 10.1 s, when `slow_node` struck the coordinator. | It handed the job over after 4.0 and 6.4 s. |
| b43 | P2 | A large join waited 11.7 s, as `minority_with_etcd` healed. | None of its work was moved meanwhile. Not traced further. |
| e35 | P49 | With no fault, a query lacked two batches that had been acknowledged 8.6 and 9.8 s before. Both came later. | At a load of 207, three of the four nodes lost their leases in those seconds, so sequencers and table writers moved. |
| k28 | P24 | Queries gave no window during two kills of 30 s. | The cluster had 1.4 cores on average. Its queries fell up to 277 s behind, and published in lumps up to 163 s apart, under either build and with no fault too. |

### Held

| Promise | Checks in b43 and b44 | | Promise | Checks in k27, e34 and e35 |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 296 | | P7 the same window for every reader | 62,345 |
| P4 exact answers of the main load | 440 | | P8 no acknowledged record is lost | 575,128 |
| P4 sort keys, subqueries, everyday SQL | 1,302 | | P24 windows go on while one process is away | 10 |
| P5 receipts recompute | 2,554 | | P44 a window equals DuckDB's | 11,890 |
| P6 never backward | 3,392 | | P103 a topic has each window once | 429 |
| P23 no job fails | 634 | | P106 old records expire | 1,013 |

The recorders' other checks held too. In t18 and k28, 399,969 more records and 6,329 windows were right.

### Not exercised

A quiet machine, later commits, 3 or 4 of the 27 kinds of fault in each batch run, and nearly half of those with Kafka. Nor were `batch --embedded`,
`batch --upgrade-from`, the migration, `--plant` and `--corrupt`. No recorder halts and resumes a stream (P119).

## 21. The build of 0c887f08, on free cores

**No record was lost or doubled, and no answer or window was wrong. Two of the five runs failed: P38 was broken twice, and P24 once.** P2 held in all
5,118 waits. A twenty-first auditor, who wrote none of the engine, made each run once, left nothing out and changed no check. The runs are
those of `make audit`, at full length, with seed 1799439494. They went at once, each on its own cores, and about half of the machine was idle.
Only e36 shared its cores, for its first 213 s, with two trials of chaos that had overrun.

| Run | Recorder and options | Cores | Faults | Took | Broken |
| --- | --- | ---: | ---: | ---: | --- |
| b45 | `batch --seconds 480` | 8 | 27 | 665 s | P38: 1 of 27 processes |
| b46 | `batch --cached --seconds 480` | 8 | 26 | 674 s | none |
| k29 | `streams --setup kafka --seconds 550` | 8 | 22 | 731 s | P38: one exit; P24: 1 of 10 |
| e36 | `streams --setup embedded --seconds 350` | 4 | 17 | 475 s | none |
| e37 | the same with `--cached` | 4 | 17 | 473 s | none |

### Broken

None of these is fixed, and none has a test. They were traced only through the records, the logs and the code, and were not tried on the release.

| Run | Promise | What happened | Cause |
| --- | --- | --- | --- |
| b45 | P38 | A node reached 1.31 times its budget, where 1.25 is allowed. It did not die, and no ordinary job failed. | It grew from 0.81 during the 13 s after the hostile `cross_join` was sent, and `minority` struck it meanwhile. The last 0.14 came after `long_error` was sent too. The other ten cross joins passed. [The third audit's bug](../bugs/security-cross-join-passes-the-budget.md) looked the same, but the record does not show what held the memory. |
| k29 | P38 | A node exited with 1 while it was starting, and was started again. | All of etcd was killed for 30 s just as the nodes were started. The node gave up after 21 s, saying that the metadata store did not list `streams/`. A start's steps are retried for only 20 s (`retry_transient`), which no guide said. |
| k29 | P24 | No reader of the query with a join got a new window for 26.7 s, while one node was cut off from the shared store for 30 s. | The job went on: its reducers left that node within 3 s, and it published 36 more windows by the time that the node was back. But both readers attached to that node, three times each in a row. It answered 200 and then sent them no window, for 8 to 16 s at a time. It gives up its roles, but goes on taking readers. |

### Held

| Promise | Checks in b45 and b46 | | Promise | Checks in k29, e36 and e37 |
| --- | ---: | --- | --- | ---: |
| P1 a first answer in 20 s | 1,215 | | P7 the same window for every reader | 61,122 |
| P2 a refresh in 10 s | 5,118 | | P8 no acknowledged record is lost | 716,513 |
| P4 exact answers of the main load | 1,672 | | P44 a window equals DuckDB's | 11,486 |
| P4 sort keys, subqueries, everyday SQL | 2,972 | | P49 a record is there within 8 s | 12 |
| P5 receipts recompute | 5,198 | | P103 a topic has each window once | 468 |
| P6 never backward | 6,909 | | P104 a webhook gets each window | 1,136 |
| P23 no job fails | 2,113 | | P106 old records expire | 1,112 |

The recorders' other checks held too.

### Not exercised

Nine kinds of fault with Kafka, `kill_kafka` and `change_builds` among them. Nor were `--setup topic`, `batch --embedded`, `--upgrade-from`, the migration,
`--plant` and `--corrupt`. No recorder halts and resumes a stream (P119).

## make chaos

### The build of 0c887f08, on free cores

**It did not pass, and this was not the whole of it: 302 faults were struck, of the 1,000.** Of 14 clusters, eight failed only because their time ran out,
four gave up a wait of 120 s, and two met an error of the test. No answer was wrong, with 28,839 estimates recomputed. With Kafka, 155,658 acknowledged records
and 2,660 windows were right. A cluster that gives up makes no check of leaks, of the stream's table or of windows' values, so the embedded stream's were not checked.

The six commands ran side by side, with `--seconds 448` (358 for the sixth). Each cluster had its own two cores, or four with Kafka, and the Makefile's number of faults to aim at.
To fit 32 cores, commands 2, 4, 5 and 6 had two clusters in place of four. The guides' tests ran beside the first minute. No seed was run twice, and no check was changed.

| Command | Seeds, from | Faults | Its cores: idle, in the kernel | How it ended |
| --- | --- | ---: | ---: | --- |
| 1 | 1799441923 | 31, 33, 33, 41 | 3%, 39% | out of time; every other check held |
| 2, samples | 1799442023 | 21, 18 | 0%, 40% | the same, but see the wait of 253 s below |
| 3, Kafka | 1799442123 | 31, 29 | 9%, 40% | out of time; every other check held |
| 4, embedded stream | 1799442223 | 6, 5 | 1%, 58% | **gave up**: large state; the program |
| 5, with samples too | 1799442323 | 2, 2 | 1%, 59% | **gave up**: large state, both |
| 6, cached | 1799442423 | 25, 25 | 5%, 29% | complete; **failed** by the test's error, both |

- **Commands 4 and 5 fail on a quiet machine too.** So other work was not their only trouble: their own load fills two cores. Three jobs with large state and one
  reducer had no refresh for 120 s, and the logs show that all finished later. The continuous program fell over 50 s behind in all four clusters, and over 140 s in one, while the
  SQL queries' windows mostly came 3 to 6 s after their ends. With Kafka, on four cores, the program kept up.
- **Command 6 demands a failure that need not happen.** At its end it fills the nodes' disks, and expects a job with large state to fail. With `--cached` nothing spills,
  so the job finished: "it cannot succeed, and yet did". That job's answer is not checked. The step should need `spills`, as `fill_nodes_disk` does.
  The release's test has the same step. It is not mended.
- **One job had no refresh for 253 s, and the test did not notice.** In 1799442023 a sampled job with large state and one reducer stood at 75% through 15 faults, of which three
  killed its reducer. It then finished, with the right answer. The nemesis demands progress only of the last 60 requests (`running` in `targeting.py`), and this
  one had dropped out of those, so faults went on without waiting for it. That is not mended either.
- **Refreshes are often late on two cores.** In command 1, 95 of 12,347 waits took over 10 s, and the longest 32.5 s. Those include waits for a full store. This test allows 120 s.
- **Cost.** A fault took about 13 s in command 1, 23 s in command 2 and 15 s in command 3.

Two trials of 100 s came first, on two cores each, with a build that lacked two fixes to SQL. A compiler and then e36 shared their cores. Command 1 (seed 1799439433) ran out of time after 5 faults.
Command 4 (1799439733) gave up on large state at its fifth. In 3 s of a profile of its cores, 21% went to page faults and 15% to `fork` and `execve`, so starting
the program's processes is worth a look. That is too little to name a cause.

### The build of e303c87b

**It did not pass. Of 15 clusters, 12 gave up a wait of 120 s, one met an error of the test, and two were ended early.** 276 faults were struck, of
the 1,000. No answer was wrong in the 13 records that were judged, with 21,847 estimates recomputed.
The load was mostly 150 to 370 on 32 cores, so no cluster had all of its cores. Seeds from 48042 on were single
clusters, begun after the first had failed; 48140 and 48150 had four cores in place of two. No seed was run twice.

| Command | Seed | Cores that it got | Faults | How it ended |
| --- | --- | ---: | ---: | --- |
| 1 | 48010, 48011, 48012, 48013 | 0.5 to 0.9 | 31, 53, 12, 18 | large state, all four |
| 2, samples | 48020 | 1.0 | 4 | large state |
| | 48021 | 1.0 | 51 | The auditor ended it by killing a node, during what turned out to be its last fault. Time ran out while it was being judged. |
| 3, Kafka | 48030 | about 1 | 9 | large state |
| | 48031 | 2.0 | 27 | The auditor ended it, by killing a node. |
| | 48130 | 1.9 | 41 | large state |
| 4, embedded stream | 48040, 48042, 48140 | not measured, 1.2, 0.7 | 2, 4, 1 | the program, all three |
| | 48041 | not measured | 3 | large state |
| 5, with samples too | 48150 | 1.4 | 2 | large state |
| 6, cached | 48160 | 1.0 | 18 | the test's error; not judged |

A run that ends early makes no check of leaks, of the stream's table or of windows' values.

- **Large state.** A job had no refresh for 120 s. Eight of the nine had one reducer, and the logs show that eight finished later. Alone, on five nodes
  of 48 MiB, that query of 600,000 rows took 11 to 16 s of CPU in three runs, of which 7 to 11 were its reducer's node's. It took 2.8 s with
  `--blocking`, and 1.9 s on nodes of 1 GiB. The release took 13 and 15 s, so this is not new. The profile is led by allocation and the decoding of spilled
  pages, so each estimate probably reads all the state again. With a tenth of a core for each node, shared with other jobs, that is minutes.
  This does not prove that the scheduler is blameless: in 48011 a job had no refresh for 140 s from a coverage of 18%, while others went on.
- **The program.** The continuous program published under half a window a second from the start, and fell ever further behind, while the SQL queries kept up.
  In 48042 it did so during the 80 s in which the cluster had 1.5 to 1.9 of its two cores. So commands 4 and 5 may well fail on a quiet machine too.
  `make test` gives the same load four cores. With Kafka it kept within 40 s. Why the embedded stores do worse was not traced.
- **The test's error.** `kill_during_recovery` missed a recovery of which clients were told for 6 s, probably while it dealt with the first victim's folder.
  Taking stock then crashed on the dead node. [Both are mended](../bugs/changed-tests.md), and six faults, two of that kind, then passed (seed 48200).

A fault cost roughly 23 to 60 s of CPU here, and judging it 11 to 30 s more, so the whole needs 10 to 15 hours of CPU. A run can now be given `--seconds`,
after which it makes every check, and fails for being incomplete.

### Earlier builds

**It has not passed on any build of this round, and no run of all its 950 faults has ended.** On the build of 5cdc591, its first and third
parts were begun side by side, at a load of 130 to 210 on 32 cores, with a quarter of the machine's time stolen.

- Seed 27030, with Kafka, **failed** at its 27th fault: a job with large state had no refresh for 120 s, and finished later. The other
  problems that it lists follow from that early end. No answer or window was wrong, and no record was lost.
- Seeds 27010 to 27013 and 27031 were stopped after half an hour, and left no record to judge.

On the build of b4008e8, a shorter run of its first part passed: seeds 27110 and 27111, with 54 faults in all, on two cores each.

One change came after that run and the eleventh audit: [a cancelled job's longer wait](../bugs/jobs-cancel-gives-up-on-a-slow-recovery.md).

## The fuzzer

About 19,000 fresh queries ran on the build of 5cdc591, and found [one bug](../bugs/sql-set-operation-keeps-left-type.md). Another 18,000 ran
on 80d8012. One differed from DuckDB, in the sign of `greatest(-0.0, 0.0)`, which are equal; [the guide](../../docs/sql.md) now says which we
give. The last change to SQL met 2,200 more, which all agreed.

After the testers' SQL fixes, 6,000 more ran, from seed 1340000. One differed, in the same sign of a zero. A few smaller SQL fixes came later.

## The testers

Four testers attacked the build of 9613366, each for 25 to 40 minutes: the core, clients and connectors, the operator's tools, and SQL and
files. They made 35 reports, some of one bug. Six more then attacked the fixes, and found 24 further faults, about half of them caused by a fix.
[Each entry](../bugs/README.md) says who found it. Every tester found something, so more bugs are surely left.

Four more attacked the build of 9bfe988, each for about 45 minutes: the core, clients and connectors, the operator's tools, and the
promises. They reported 23 bugs. Four others attacked the fixes, and reported 19 more, nine of them caused by a fix. One fix was undone.
Meanwhile the fuzzer ran 6,600 queries, from seed 1341000, and none was wrong. Three mends, of a parameter, a ranking and a frame, and [one of a late SIGTERM](../bugs/security-stop-just-before-a-restart.md), came after the fifteenth audit.

## A short run on the engine of `afafa779`

Seed 1799454399, on free cores, eight for each of four runs: `batch` and `batch --cached` for 100 s, and streams with `kafka` and `embedded` for 90 s. No promise was broken.
**That is about a fifth of the usual length.** The streams met only 4 and 6 faults, and `embedded --cached` did not run. So it does not show that the last audit's three findings are gone: only their own tests do.
Whoever ran it had directed the changes, but had written none of the engine's code in them.
