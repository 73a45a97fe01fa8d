# Parse each record once; the drain still misses its goal

**The goal** was 550,000 records per CPU-second for a backlog of plain JSON in an existing topic, twice what Flink was measured to do.
Firstlight also writes every record to Parquet, which Flink did not.

**The design.** The sequencer must parse a record to learn its time. So it builds the whole chunk, and the table writer and the queries
on its node use those same arrays. Chunks grow to 128,000 rows in a backlog, and the sequencer stays at most two ahead of the table
writer. Batches that we take in ourselves are parsed by the node that gets them, and logged as Arrow.

## The drain

`make bench-ingest ARGS=drain`: eight partitions, the ten reference columns, three brokers. It counts the nodes' CPU only. **Every run
shared 32 cores with compilers, at a load average of 40 to 180**, so none is clean, and rows cannot be compared closely.

| Build | Records | Nodes | Thousands per CPU-second, each run |
| --- | --- | --- | --- |
| Table only | 6 million | 4 | 400, 491, 509, 452, 531, 452 |
| The same, with quick timestamps, delta-coded times, and chunks let go once committed | 10 million | 4 | 429, 565, 494, 573 |
| The same | 10 million | 2 | 493, 663, 574, 598, 622 |
| With a query on one-minute windows | 12 million | 4 | 259, 407, 460, 431 |
| The same | 10 million | 4 | 346, 401, 453 |
| The same, with LZ4 messages | 30 million | 4 | 341, 382, 410 |

**With a query, the goal is missed:** 1.2 to 1.5 times Flink's 275,000 at 30 million records. Flink was not run again beside it.

In a profile of the fifth row, the sequencer took 53%, the table writer 20%, librdkafka's threads 15%, the runtime 8%, and the query
only 4%. So nothing was parsed twice, and the query's own work does not explain the drop from the second row. I do not know what does.

What I would try next:

- At least 17% was the kernel clearing fresh pages. Chunks stay in memory until their file is committed, which is over a million rows
  for each partition, and the four nodes peaked at 3.5 to 4 GiB in the last row.
- The Rust binding hands over one message at a time, and reading the clock for that alone took 4%. Its batch call needs `unsafe`.

I expected JSON to be most of the cost. After `tables/text/plain.rs`, which takes flat objects with no escapes and leaves the rest to
the real parser, it is about a quarter.

## 200,000 a second

Through three brokers that sync every write, with four nodes and etcd, on the same loaded machine:

| Run | Acknowledged, p50 / p99 | Delay, p50 / p99 / worst | MiB, most in each sixth |
| --- | --- | --- | --- |
| 40 s (`ARGS=sustain`) | 0.08 / 2.72 s | watermark: 0.47 / 3.02 / 3.05 s | 824 to 1,102 |
| 6 minutes | 0.07 / 1.19 s | watermark: 0.43 / 1.57 / 2.13 s | 1,165, 1,201, 1,335, 1,360, 1,407, 1,402 |
| 70 s, a node killed (`make bench-windows ARGS="--kafka --kill"`) | | windows: 0.56 / 3.06 / 3.64 s | 961 to 1,279 |

Every record was counted once in each. Six minutes do not show that memory is flat; the run of 30 has not been made.
