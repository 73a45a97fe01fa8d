# A million scans a second on one machine: the rate holds, the memory is not flat

The benchmark is `bench/streams/soak.py`. **It has not passed.**

**The long run** (one run). Eight nodes of 2 GiB, one broker, eight partitions, a retention of 60 s, two window queries, and 80 analysts asking of the stream's table. The 32 cores were shared with builds.

| Until s | Scans a second | Nodes' MiB, median | Nodes' cores | Disk GB | Load |
| --- | --- | --- | --- | --- | --- |
| 120 | 1,052,173 | 3,737 | 3.8 | 5.3 | 54 |
| 241 | 999,986 | 6,046 | 3.4 | 7.5 | 18 |
| 360 | 999,145 | 5,966 | 3.2 | 6.7 | 18 |
| 481 | 999,941 | 6,780 | 3.4 | 7.1 | 24 |
| 600 | 999,860 | 7,120 | 3.3 | 7.8 | 21 |
| 687 | 999,984 | 7,894 | 3.3 | 8.0 | 15 |

It stopped itself at its bound of 8 GB of disk, after 687 of 1,200 s. Memory was at half of the nodes' limit and still rising; whether that is caches filling or a leak is not known.
It gave no delays and no verdict on the windows, because the analysts' process had died. The likely cause is that I emptied its Python environment by accident as the run began; `scripts/install-python` now refuses a link.

**Short runs, with everything on eight shared cores** (one each). Every window and audit was right.

| Offered | Taken | For | Windows' p99 | Usable answers' p99 |
| --- | --- | --- | --- | --- |
| 500,000 a second | all | 60 s | 1.3 s | 2.8 s |
| 1,000,000 a second | 580,000 to 910,000 | 150 s | 65 s | 20 s (median 0.6) |

**The drain against Flink misses: 1.46 times** Flink's records for each CPU-second (266,000 to 297,000 against 196,000 to 241,000; 12 million records, eight shared cores, load 100 to 140). Journal 55 had 2.2 on a quiet machine.
This build is no slower than the released one (387,000 to 389,000 against 343,000 to 356,000, on 4 million records). The sequencer takes 55% of the CPU, librdkafka's broker thread 24% and the table's writer 13%.
Its batch call was ruled out, since it moves the position past messages that it has not delivered. Nothing else was tried.

**Mended on the way.** A stream's partitions now merge their files at different moments, and leave a nearly full file alone.
