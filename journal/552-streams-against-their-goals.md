# The drain again, and streams against their goals

## The drain

**The problem.** With producers' timestamps it did 1.71 times Flink's records for each CPU-second, against a goal of 2. [Entry 452](452-what-a-drained-record-costs.md) was the first attempt.

| Share of three warm drains on `090a2f66` | |
| --- | --- |
| librdkafka, which allocates, queues and frees each message, on both readings | about 35% |
| The rest of the sequencers, mostly parsing | about 28% |
| The table's writers | 15% |
| The runtime; etcd; the query and the sample | 9%; 8%; 4% |

Two things changed. Each gain is from the profiles, and was not timed alone.

- **The parser** compares the key that it expects, in place of finding the key's end. Its scan of a string no longer waits for one word before it loads the next, and the usual types are inlined.
  The sequencers' samples fell from 7,377 to 4,712.
- **The table's writer had parsed about 8% of the records again.** etcd's watch could show a decision before the sequencer's write was answered, and so before its rows were cached. The writer then opened a consumer.
  The rows now wait beside the proposal, and serve only a decision that equals it. The writers' samples fell from 2,808 to 1,955, and librdkafka's threads' from 4,796 to 3,510.

The [sample's new pace](550-a-sample-that-keeps-up.md) probably takes some back: its builds now fall within a drain of ten seconds, and the query's threads and the runtime rose from 1,460 to 2,576.

Each row drained 8 million records, on four cores of a machine whose load was 40 to 130. The new build was compiled incrementally, and the old one was not. First runs are in brackets.

| Thousands of records for each CPU-second | | By turns with | | The medians' ratio |
| --- | --- | --- | --- | --- |
| Now | (382), 485, 536 | `090a2f66` | (415), 457, 417 | 1.17 |
| `090a2f66` | (357), 417, 414, 426 | Flink | (107), 183, 218, 206 | 2.02 |
| Now, an hour later | (380), 419, 483, 454 | Flink | (118), 177, 232, 235 | **1.96** |

**The goal is not shown to be met.** Our rate rose by 9% to 17%, but Flink's differed by 12% between the two sittings. It was not measured on a quiet machine.

| Not done | Why |
| --- | --- |
| Fewer requests to etcd | I guessed that there were thousands. A drain makes about 700. |
| Another allocator for librdkafka | About 5%, but it replaces the C library's for the whole process. |
| No survey of a short history, or a copy of it on disk | About 18% here, and nothing for a history of a week. |
| A client of our own | Most of that 35%, but every login and codec again. |

## The goals

Parts 1 to 5 and 7 were walked through with the command, on three real brokers, with a roll from `090a2f66` to this build in the middle. Each of 1,498 records was once in the table, and in the running total that a sink sent.

| | Goal | Verdict |
| --- | --- | --- |
| 1 | Retention of both tables; `stream drop` asks | Met |
| 2 | `alter`, new partitions, `--from`, `resume`, metrics | Met. A halt was buried among `stream list`'s warnings, so that now has a column `state`. The metrics were left to their test. |
| 3 | Epochs, nested JSON, a registry's framing, Avro, bad messages | Met |
| 4 | Sinks to a topic and a webhook, of which one is down | Met |
| 5 | Empty windows, `lag`, running sums, shifts | Met. A halt ends an alert's query too, as the guide now says. |
| 6 | An expiring start, ACLs, S3's 400s, OAuth | Left to their tests |
| 7 | A rolling upgrade between two real builds | Met. Batch jobs and Ray's ports were left to their tests. |
| | Joins of streams and sessions are refused clearly | Met |
| | The simulator and the audit cover 1, 2, 4 and 7 | [Met](551-halts-growth-and-restarts-under-faults.md). Only the simulator has `--from`. |
| | A million scans a second beside 80 analysts; windows within 2 s | [Met for five minutes](550-a-sample-that-keeps-up.md), with a p99 of 0.77 s |
| | Flat memory from the fifth minute to the twentieth | Not measured. It was level from 180 s to 300 s. |
| | Queries are usable from the sample | 50 of 50 plans at a quarter of the rate; not measured at the full rate |
| | Twice Flink's records for each CPU-second | **Missed: 1.96.** With `LogAppendTime` it was 2.34 before these changes. |
