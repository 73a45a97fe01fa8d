# The soak alone, and a sample that keeps up

**The problem.** On 14 shared cores [the soak's](470-one-build-on-a-quiet-machine.md#the-soak) windows were 58 s late, and only 46% to 74% of plans began with the stream's sample.

## Alone, nothing limits it

One run of `090a2f66` for 300 s, with two rushes, on 32 quiet cores. All 310 windows and seven audits were right, over 300 million scans.

| Until s | 61 | 120 | 182 | 211 | 240 | 270 | 300 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Thousand scans a second | 999 | 998 | 997 | 990 | 999 | 998 | 1,000 |
| Resident MiB | 4,484 | 6,621 | 8,515 | 9,204 | 9,218 | 8,511 | 9,053 |

Windows of 1 s had a median delay of 0.30 s, a p99 of 0.77 s, and at most 1.21 s. A usable estimate took a median of 0.13 s, and a p99 of 2.4 s, which the rushes make.
The nodes used 7 cores, the senders 0.9, the broker 0.8 and etcd 0.7. The machine was two thirds idle, and wrote 90 MB a second. So the late windows came of sharing a machine.

## Why plans missed the sample

Here too, only 189 of 225 plans used it. A query does without a sample that lacks over a ninth of its rows. Streams were compared with their samples every 5 s, and the first look after a build
found 25 million row-seconds, against a threshold of 30. So a million scans a second were sampled every 10 s or more, while a table of a minute can be only 7 s behind.
[Entry 450](450-what-grew-in-the-soak.md) had blamed merges, and expected a change of format.

| Option | Verdict |
| --- | --- |
| Let queries read more uncovered rows first | They would use the sample, and wait longer for it. |
| Lower the threshold of row-seconds | More jobs for long tables too, which need none. |
| Name rows by number, so that a segment survives a merge | A new format, and the newest rows would still wait. |
| **Also extend at a 32nd of the table, and look twice a second at a stream that was just extended** | A long table and a trickle start no more jobs than before. |

One run each of 110 s, on four cores of a busy machine: three nodes, 250,000 scans a second, and 20 analysts with random questions.

| | `090a2f66` | Now |
| --- | --- | --- |
| Plans that began with the sample | 18 of 50 | 50 of 50 |
| First usable answers that were estimates | 6 of 37 | 21 of 46 |
| Until usable: median; p99 | 0.15; 1.23 s | 0.16; **1.46 s** |
| Windows' p99 | 0.42 s | 0.47 s |
| The nodes' cores | 1.0 to 1.1 | 1.0 to 1.3 |

**The wait did not improve.** A table of 17 million cached rows is read whole in about that time. The new rule was not timed at the full rate here.
