# What a drained record costs

**The problem.** A drain had fallen from [2.2 times](55-half-an-hour-and-flink.md) Flink's records for each CPU-second to [1.46](314-a-million-scans-a-second.md). The goal is 2.

**The regression is the price of a right answer.** Since [entry 107](107-what-a-stream-must-remember.md), a topic's history is read twice if it has producers' timestamps, so that a fast
producer makes no record late. That entry took the first reading for cheap, since it parses nothing. But fetching a message costs about as much as parsing it.

| Samples in one drain of 12 million records | Before | After |
| --- | --- | --- |
| The sequencers, which take the messages and parse them | 8,701 | 5,648 |
| librdkafka's fetching threads | 3,985 | 3,890 |
| The table's writers | 3,159 | 3,234 |
| The query and the table's sample | 1,231 | 1,292 |
| The runtime | 1,211 | 1,369 |

**Taking messages in bulk.** Reading the clock was 7% of everything, all of it inside the poll for each message. Entry 314 had ruled out the batch call, since it moves the position past messages that
have not been read. That is harmless if the position is believed only when none of them is due. The callback form takes the whole queue under one lock, and each payload is copied out.
Parsing inside the callback would save that copy, but a reader that stops early must then put the rest back, and the library has meanwhile fetched more for a queue that looked empty, so nothing would bound it.

| Thousands of records for each CPU-second, in turn, on four cores of a machine with a load of 70 to 230 | | | |
| --- | --- | --- | --- |
| Before | 239 | 254 | 289 |
| After | 297 | 287 | 338 |

**Against Flink the goal is missed: 1.85 times.** These runs drained 12 million records on the same four cores, while the machine's load was 400 to 1,100.
Flink's figures are about those of entry 314. The second row shows what the survey costs: nearly a fifth.

| Thousands of records for each CPU-second | Firstlight | Flink | The medians' ratio |
| --- | --- | --- | --- |
| Producers' timestamps, which are Kafka's default | 430, 403, 442 | 201, 256, 233 | **1.85** |
| `--timestamps LogAppendTime` | 532, 525, 510 | 208, 246, 234 | 2.24 |

A backlog that builds up after the stream's creation is read once, whatever its timestamps. In the profiled drains, etcd took another 8% and the runtime 9%. Much of that
probably goes by the time that a drain lasts, so more cores may do better. The C library's allocator, for librdkafka, is 4%, and would be the next thing to try.

**Not done.** A history that spans little time could skip the survey, which would suit this benchmark exactly. But a week's records that were loaded in five minutes
would then have all their windows open at once. A client of our own could read the timestamps in place, but would need every form of login again.
