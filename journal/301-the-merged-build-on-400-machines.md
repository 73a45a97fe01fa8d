# 301. The merged build on 400 machines

## The question

[The last run](300-no-slow-node-sets-the-wait.md) had one full day, lacked the sized cuts, the rarer checkpoints and the refusal of a lasting overload, and had a remedy that was then dropped.
What does the merged build give, over several days and around faults? A hundred machines have not predicted 400, so the cluster has 400.

## The answer

**On `4af79e33` the p99 wait for a usable estimate was 2.7 to 3.1 s without faults, and the median 0.37 to 0.50 s. The goals of 1.5 and 0.3 s are missed.
With 40 machines cut off, the p99 was 17 s, against 7.4 s in [entry 212](212-the-full-load-on-400-machines.md).** Heavy jobs' refreshes missed their goal every day, and windows met theirs once.

Each row is one run, in the order in which they ran, and times are in seconds. Days 4 and 5 lacked the node that was killed on day 3.

| Day (seed) | Asks | Usable: median | p90 | p99 | Slowest | Slowest lookup | Longest gap: analysts'; heavy jobs' | Heavy jobs finished | Window: median; latest | Acknowledgements: over 2 s; slowest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold: 30 s, one rush, no stream | 176 | 0.71 | 2.0 | 4.0 | 4.6 | 2.7 | 5.5; 14 | 2 | | |
| **1. Full** (3) | 443 | 0.50 | 1.3 | **2.7** | 3.2 | 2.1 | 9.6; 23 | 13 | 2.6; 15.3 | 4,388; 21 |
| **2. Full** (11) | 468 | 0.43 | 1.3 | **2.8** | 5.5 | 1.3 | 4.8; 15 | 15 | 2.2; 4.8 | 41; 4.1 |
| 3. A coordinator killed, and one frozen (12) | 500 | 0.39 | 1.2 | 2.8 | 5.4 | 2.3 | 8.0; 24 | 15 | 2.1; 6.0 | 100; 3.2 |
| **4. Full** (13) | 504 | 0.37 | 1.2 | **3.1** | 4.1 | 1.3 | 11; 19 | 12 | 2.1; 6.9 | 10; 3.0 |
| 5. 40 machines cut off (14) | 471 | 0.38 | 1.4 | **17** | **41** | 14 | 40; 70 | 6 | 27; 49 | 497; 8.8 |
| *Entry 300's full day (3)* | 443 | 0.61 | 1.7 | 2.7 | 4.8 | 5.9 | 26; 19 | 10 | 4.4; 15.6 | 2,038; 14 |
| *Entry 212, 40 cut off* | 450 | 0.59 | 2.8 | 7.4 | 9.7 | 8.4 | 8.0; 23 | | 3.8; 17.8 | |
| *The goal* | | 0.3 | | 1.5 | 5 around a fault | 5 | 10 | | latest 5 | |

No job failed or was refused. All 2,697 checked jobs and 144 windows were right, and 95% of the first usable intervals held. Some analysts still waited for an exact answer
when the day closed: one on the cold day, one on day 4, and ten of 90 on day 5. **The job of 6,000 maps with a reducer killed at 80% was not run**, for lack of time.

On the same 443 asks, the p99 is no better than entry 300's. Checkpoints fell from 42 GB to 4 MB, so they did not set it. Nor do they explain day 1's late windows, as entry 212 had guessed.
In both runs, the cluster's first stream had its slowest acknowledgement in its first second. That was not traced. No change was measured alone.

On days 1, 2 and 4, 106 of 1,415 asks took over 1.5 s. Top-k queries were 44 of those, and a tenth of all asks. The slowest ask of days 1 and 2 was a question that is usable only when nearly all its rows are read.

The set-up is entry 300's, with etcd on four cores, of which it used at most 0.64 over a day. The samples took 288 s. No machine was lost by chance. It took 271 core-hours.

## Around faults

| Fault | Asks that waited then, or came within 5 s | Usable: median; slowest | Seen |
| --- | --- | --- | --- |
| A top-k job's coordinator was killed, 0.6 s into a rush | 61 | 0.73; 3.9 | The job was taken over 0.7 s later, and was usable at 3.0 s. |
| Another's was frozen for 20 s, 0.6 s into a rush | 45 | 0.92; **5.4** | That job was the slowest. The benchmark's client leaves a silent node only after 5 s. |
| 40 random machines were cut off for about 40 s | 53 | 0.69; **41** | The cut began with the rush, and took 3.4 s to apply. Healing took 5.8 s. |

On day 3, the stream and the heavy jobs started about 40 s before the analysts, and otherwise 10 s.

## What to mend first: the loss of many machines

On day 5, 19 asks took over 5 s. The two slowest had coordinators on the larger side. They were told of a recovery after 3 s, and then had no estimate until about the time of the healing.
**So this run does not show that they would have gone on without it.** The continuous query left silent nodes within 5 s, and then moved maps off one slow node after another.
The cluster fetched 75 GB from the store, against 19 GB on day 1, and repeated 13,976 requests, against 2,098.

The cause was not traced, and each build has had only one such day, with different seeds and machines. There are three guesses:

- Recomputes piled up on one node. This build lacks both remedies that [the simulator found afterwards](300-no-slow-node-sets-the-wait.md#found-afterwards-in-the-simulator), where that flaw made a gap of 37.5 s.
- With almost no checkpoints, a lost reducer's state must all be made again.
- Moved maps waited for the store.

The next run should repeat this day with those remedies, and with a longer cut.
