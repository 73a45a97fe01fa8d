# Half an hour of scans, and Flink beside us

**The problem.** Streams had been timed only for minutes, on a machine with a load average over 100, and against a figure for
Flink from another day. So nobody knew which misses were ours. [Performance](120-earlier-measurements.md#streams) has every run on
quiet machines. This is what they showed.

## Two misses were not ours

| Measured before, loaded | On a quiet machine, with no change for it |
| --- | --- |
| [Eight queries](26-a-job-whose-end-moves.md): a p99 of 4.3 s | 0.79 to 0.81 s |
| [The drain](25-what-a-record-costs.md): 1.2 to 1.5 times Flink | 2.2 times. Flink did 274,000 there, so its old figure had been a quiet one. |

CPU-seconds do not cancel load out, as we had assumed. In a short trial on the loaded machine we did 399,000 and Flink 130,000.

## Memory was not flat

Each node grew by 30 MiB a minute for twenty minutes, from 0.5 to 1.2 GiB. Runs of six minutes had looked like warming up.

I blamed huge pages. Without them it grew as fast. So I counted live bytes by their size, in a scratch build, and what grew were
allocations of 64 to 256 KiB: Arrow's columns. A commit let go of all but a partition's last four chunks, which is 0.8 s, and a
query rests for a second. So a query that kept up still read some chunks of each commit back from the table, over S3. Each
block that it read then stayed until the cache's 512 MiB were full. That was bounded, and all waste.

| Option | |
| --- | --- |
| A smaller cache | It hides the growth, keeps the reads, and hurts replays. Not built. |
| Hold chunks until every query has them | One stuck query holds them all, and the table writer must know the queries. Not built. |
| **Hold 32 small chunks, which outlasts any rest, and drop a block after 20 s** | It costs about 15 MB a partition. |

Four nodes on one machine then grew by 18 MiB a minute together, where they had by 150. I did not find the rest, and only 17 minutes
were run.

## What grew for ever

| What | Now |
| --- | --- |
| The ledger's list of which epoch published which windows | Each coordinator stores its *debut*, an empty object named by its first window. That is true whenever it lands, so it needs no fence. The ledger keeps the last; only a reader behind that lists the rest. |
| A line of costs for each life of each node | Past 16 nodes that are gone, they are summed. One that was only frozen may then count twice in `stats`. |
| Windows and names of ended queries | Collected after `--retention`, as any result is. |
| **Patience with a slow reducer** | It grew fourfold with each move of the partition, as suits a batch job. After six restarts, a continuous job would wait over three hours. A home that has answered eight cuts now wipes the slate. |

I came on the last while reading for the others. Its story had a gap of 62 s between five-second windows before the fix, and has under
20. With all four, 40,000 continuous seeds passed.

With a broker killed for good, two of four nodes could not trim some partitions for the remaining minute ("No such entry"), so the log
would have grown. That build was from before a failed call renewed Kafka's clients. With that, on one machine, all nine partitions
were trimmed again within 26 s. No test holds this yet.

## Where a drained record's time goes

| Share | |
| --- | --- |
| about 32% | librdkafka and its binding, which allocate, lock and read the clock for each message |
| about 30% | parsing ten columns of JSON |
| 22% | writing Parquet |
| 2 to 3% | the query |

Two fifths of the samples in `push_json` were on one instruction, which copied a result that had just been written. Removing that
took the function from 16% to 14%, and **made no difference that the benchmark can show**: 2.21 times Flink before, 2.16 and 2.21
after. The next real gain is fetching messages in batches, for which the binding has no safe call.
