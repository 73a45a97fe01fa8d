# 54. A second audit: streams under faults

Someone who wrote none of the code listed what the design, the contract and `docs/` promise, and extended
[the fault test](12-the-fault-test.md) from batch jobs to streams. Entry 12 has the list for batch jobs, which still holds.

## What else is promised, and what holds it

| Promise | From | Check in `tests/chaos` |
| --- | --- | --- |
| An acknowledged record is in the table once, unchanged; a key counts once, at any node and across crashes | promise 4, `streams.md` | `each_record_once` |
| Acknowledged = on time + late + future + rejected, and the stream's counts say the same | step 4 | the same |
| The table holds no record twice, and loses none, while its files are merged | `streams.md` | the same, by a count each second |
| A fault costs a sender a 429 or a 503, no more; a repeat gets the same reply | contract | `replies_are_right` |
| None that was acknowledged within the lateness is late; an unreachable partition is not taken for idle | step 4 | `timings_are_fair` |
| A wrong clock closes no window early | step 4 | `no_window_is_early` |
| A window is the query over the records that were on time; silence closes the last; users' programs too | promise 5 | `windows_are_right` |
| A window is stored before it is shown; every reader and reread gets the same bytes | promise 4 | `windows_are_final` |
| Windows come in order, with no gap, from any `after`; a final one is not shown as open | `api.md` | `windows_come_in_order` |
| A query outlives every outage that heals, and the command fails over | `guarantees.md` | `outlives_faults` |
| A lost sequencer, coordinator or broker is worked around | `streams.md` | the nemesis demands a new window during and after each fault |
| The log is trimmed behind the table | `streams.md` | `nothing_is_left`, on Kafka |
| An output appears whole, before `final`; a program's result owes nothing to failures | `programs.md` | `whole_output`, `same_bits` |

**Not held by this test:** a provisional answer is just a stored cut (only: it holds no more than the final one); a key lasts an
hour; 429 and flat memory under overload; others' topics; windows as a table; drains, collection and Ray; S3 and HDFS; TLS; a power cut; and
every figure of speed. All but the last two have tests of their own, with few faults or none.

## Choices

- **One reducer is not deterministic**: it adds the time to each window. Otherwise a window that was made twice would have the
  same bytes, and "stored before it is shown" could not fail.
- **The kernel lands the blow between storing and showing.** A folder's notification is set to send the coordinator SIGSTOP as
  the window's file gets its name. Another node is then asked whether that window is still unpublished.
- The table is believed only in which records it marks, and those marks are checked against the senders' clock.
- The short form is four more tests beside the two that there were. They took 62 to 169 s at a load of 60 to 210.

## Findings

No record was lost or doubled, and no window was wrong. The first three have one cause: a broker that is cut off from the other
brokers goes on saying that it leads, and librdkafka asks the broker that it used last.

| | Seen | Fix | Held by |
| --- | --- | --- | --- |
| 1 | **A partition stopped for good, and its queries failed, with nothing lost** (two runs of two). The deposed leader told a new reader that its offset did not exist. | A loss is believed only once an append confirms where the log ends. | `restart_beside_a_deposed_broker` |
| 2 | No window for 120 s, while senders were acknowledged. The reader, and then its stand-in, stayed with the deposed leader. | A reader that gets nothing for 2 s, though the log has more, is replaced. | the same, and `partition_broker_from_brokers` |
| 3 | Trimming failed again and again after a change of leader. | Clients that fail are replaced, at most every 5 s. | `nothing_is_left` |
| 4 | All five reducers of a query sat on one node for 120 s, as they would have for ever. Homes left nodes that failed, and nothing brought them back. | They are spread again after 10 s of calm. | a story in the simulator |
| 5 | One estimate of a large join came in two versions, across a restart: a bound differed in its last bit. After a shuffle, a block's observation is a float sum in the order of arrival. | Margins are rounded to 16 bits. | `one_history`, and a unit test |

Fix 1 cannot work in someone else's topic, to which we may not append. Fix 5 makes a difference unlikely (by my reckoning under one
in a million cells), not impossible: that would take exact sums for each block. I first thought of keeping a connection to every
broker for 2, but the library's source shows that it would still ask the same one.

**One run was void**: a frozen node died. The shell that had started the run ended just then, and hung up on its stopped processes,
as a trial with `sleep` confirmed. The seed was run again in a session of its own.

**Where the test itself was wrong.** With its date two hours ahead, one node hung until the test gave up. libfaketime does not reach
C11's timed wait, which librdkafka uses, so each such wait lasted two hours, as under no real clock. A wait of 1 s in a trial program hung
too, and took 1 s with `waits.c`, which the nodes now load. No check changed. Its second reading is below. It leaves
a true risk untested: a real clock that steps *back* lengthens the library's waits that are under way, and one of those may be on a compute thread.

## Runs

The first three were on the shared machine, at a load of 60 to 260; the rest had two or four cores of a quiet one.

| Fixes | Run | Faults | Jobs | Answers | Records | Windows | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 to 3 | Kafka, seed 11 | 33 | 945 | 5,889 | 141,225 | 1,372 | finding 4 |
| | Kafka, seed 12 | 76 | 1,383 | 8,427 | 184,196 | 2,159 | held |
| | embedded, seed 13 | 50 | 757 | 4,521 | 176,027 | 1,265 | held |
| | Kafka, three trials of two faults | 6 | 148 | 714 | | | finding 5 in one |
| 1 to 4 | Kafka, seed 11 | 70 | 1,260 | 6,556 | 221,375 | 2,957 | **failed: see below** |
| | Kafka, seed 12 | 70 | 1,288 | 6,603 | 241,368 | 3,104 | **failed in the same way** |
| | Kafka, seed 13 | 70 | 1,322 | 7,583 | 158,094 | 2,106 | held |
| | Kafka, seed 14 | 27 | 602 | 3,000 | 86,564 | 1,186 | the false clock |
| | embedded, seeds 15 and 16 | 140 | 2,068 | 11,479 | 814,344 | 6,252 | held |
| | batch only, seeds 17 and 18 | 141 | 980 | 8,868 | | | held |
| All, and `waits.c` | Kafka, seed 14 | 52 | 956 | 5,753 | 121,647 | 1,371 | held |
| | Kafka, clocks and two kills only | 19 | 322 | 1,826 | 38,506 | 360 | held |
| | batch only, seeds 21 and 22 | 55 | 494 | 4,380 | | | held |

**A full store that was not full.** In seeds 11 and 12 a job that is asked while a disk stays full, and must fail, finished. All else held,
including `same_bits`, which compares its answer with those that DuckDB checked. In 11 it was the shared store, full for its checkpoint 3 s earlier.
The test was wrong: it took freed room again only every 5 ms, a stream deletes merged files 90 s after the merge, and the result needs 18 KiB.
Now the fault also gives every file a second name, so deleting frees nothing. The refill stays, and no check, limit or seed changed.
Trials of only that job, with the store full, at a load of about 10:

| What deletes files meanwhile | Old fault | New fault |
| --- | --- | --- |
| A thread: 64 KiB every 20 ms | **25 of 25 finished** | 5 of 5 failed, naming the cause |
| A stream on Kafka, after 60 s of sending: 56 to 112 files during 9 of the 15 jobs | 10 of 10 failed | 5 of 5 failed, naming the cause |

Each of the 25 answers matched DuckDB's, had its file in the store, and came back the same from every node after all were killed and their
disks emptied. With every node's disk full, 4 of 4 failed as they should, and a run of the two disk faults and a kill, with a stream, held.
So the gap is shown, and so is that a stream deletes during the fault, but these short streams never hit it. That it was the cause in 11 and 12
is inferred: their records were not read again, nor were the seeds rerun. Both a rerun and a second reading are below.

## Tests that others changed

| Change | As strict? |
| --- | --- |
| The fault test's nodes allow plain text | Yes: there was no TLS before. But TLS meets only one kill, in `test_transport.py`. |
| Simulated clients take a cancel to another node after 10 s | Yes. A real node refuses after 10 s, and the real client tries another after 1 s. |
| A simulated node that exits closes its sockets | Yes. It is so only for a drain; a crash is still silent. |
| Simulated clients leave a silent node after 1.5 s, not 2.5 | Yes: the real client changed with them. |
| The readiness test waits after SIGSTOP | It bounds no time, and none is promised. It fails if a node stays ready. |
| The windows' kill test has other senders | Stricter in timings and resends, but **it lost its NULLs**. The fault test's scans now have some. |
| The client for stages, programs and outputs; 50 files, not 120 | It only adds. Each mapper sleeps twice as long, so its jobs are about as long to strike. |
| A dead submit's hidden folder is swept (1cc6e40) | It had never run. `test_output.py` now kills a node as that folder appears, and passes. |
| Reruns, slowed nodes, and the doubled pause | Stricter, all three. |
| A huge block: no chunk rerun, to no more than were mapped twice | Weaker alone, since races now count. The same story still allows no recovery, move or refill. |
| Four bugs' seeds retold as stories | Sound, by reading. I did not take the fixes out again. The six continuous seeds that are kept will go stale in the same way. |
| Piles merge up to 2.0 times, not 1.6, and hold 3, not 4 | **Looser** in merging, and tighter in memory. It is no fault test, and 2.0 is the new policy's own bound, with none of the old slack. |

The six continuous seeds of [21](21-the-wait-around-a-fault.md) were fixed by 2c473cf: the first 300,000 pass, and the first 100,000 again after fix 4.

## The repeat, after the last fixes

Another who wrote neither code nor tests ran the check on the binary and tests of **6669d34**, with two or four cores for each cluster.
**Every promise held in all 21 runs.** It does not cover the later changes to the engine (fd25774, 3633d3e), which touch the coordinator's refills and stragglers.

| Runs | Seeds | Faults | Jobs | Answers | Records | Windows |
| --- | --- | --- | --- | --- | --- | --- |
| Kafka and etcd | 11, 12, 301-304, 331-334, 9011 | 396 | 7,513 | 43,109 | 835,953 | 10,614 |
| Embedded log | 311-314, 9012 | 161 | 2,417 | 12,781 | 812,896 | 6,542 |
| Batch only, etcd | 321-324, 9013 | 208 | 1,755 | 14,857 | | |
| All | | 765 | 11,685 | 70,747 | 1,648,849 | 17,156 |

There were 54 kinds of fault, and 42,020 estimates were recomputed. The 346 jobs that failed were meant to. Seeds 11 and 12 had 70 faults, as before.
Seeds 301, 302, 331-334 and 9011-9013 each took a share of the kinds. Every run ended with the job that a full store must fail.

**One failure, in the rehearsal.** Of 17 runs (449 faults) on a build of about 1af91ca, with the *old* full-disk fault, seed 9011 failed:
the job that a full store must fail finished, 13 s after its checkpoint was refused. That is the failure of 11 and 12, and its logs do not show the cause either.
I stopped two more, twins of seeds that held, after two minutes to make room. They have no verdict.
With the new fault, 9011, 11 and 12 were each run once, and held, as did the 13 other runs with a stream.

| Change | As strict? |
| --- | --- |
| A full disk keeps deleted files (f694938) | Stricter: no check changed, and a node gains nothing by deleting its spills. Room that comes and goes in the midst of a write is now rarer. |
| `waits.c` | Yes. At +2 h and -2 h a wait of 1 s took 1.00 s with it; without, it hung or returned at once. A real step back is still untested. |
| SeaweedFS's `*.sdx` are deleted at start | The checks are the same, but **the claim is narrower**: the failed run was mended in the store's set-up. A power cut is survived only with that step, which Operations gives. They are derived files, so no lost write is hidden. |
| Windows are collected after a cancel | Yes for drains: all windows, not all but the first, are compared by bytes after a collection. The promise itself changed. This test would not notice deletion *before* the retention ends. |
| Overload: 200 batches of 256 KiB, not 20 of 1 MiB | **Looser.** It allows 50 MiB where 16 are promised, not 20; and 256 KiB is the least that a batch is charged, so a node that ignored sizes would pass. The old test could race: its own probe takes room. By hand, on the rehearsal's build, 15 MiB held got a 200, and 16 and 20 got 429. It should assert that. |
| "Moved to node" in the web tests | Strict enough: the page says so only when served by another node than its own, and the answers are checked after. Only this wording was ever committed, so I could not compare. |
| The empty partition's watermark (85e8701) | By reading, it makes no timely record late. It only allows more probes. Each still reads the clock, has the log confirm its end, reads that far, and moves to that reading less the lateness. |
