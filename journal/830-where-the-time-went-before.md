# 830. Where the time went on 400 machines, before this round

**These figures are from an earlier run that a model made on commit `3d0ee349`. They were not measured again for this entry.** That run's scripts were not kept, apart from its
reader of counters. [Entry 831](831-a-benchmark-of-the-day.md) builds a benchmark that prints the same tables, on a similar table and load.

**The cluster is short of coordination, and not of cores.** Under 80 analysts the machines computed for 15% of the time and stood idle for 51%. Some job was queued for 95% of that day.

## The set-up

There were 400 virtual machines of one core and 4 GiB, three more for etcd, and 16 for SeaweedFS. The table was 4 billion rows, in 400 files of 60 GB together, partitioned by date and sorted by depot.
Its 800 million ids had no locality, unlike the reference table's, so a mapper gained nothing by combining them. No stream ran. A figure is of one run unless it says otherwise.

Counters were read twice a second, which is the precision of the phases. The fastest machine was up to twice as fast as the slowest. Traffic passed through a tunnel on the node's own core, so a message
cost more than on real hardware. Even with no job, the tunnel, the kernel and the reader took 8% of a machine, and its host 7%.

About 1,000 exact answers were checked, and all were right. Of the intervals, 96% held. Distinct counts went unchecked, and a grouping of a grouping was checked only by its weighted total.

## Jobs alone

A limit is the CPU that the rows need, divided evenly, and two round trips of 2 ms. A cached row was measured at 3.5 ns in a scan, and is given 45 ns in a grouping by id. For top-k and the sample, the limit
takes the CPU that `3d0ee349` used, which for top-k is 35 ns a row. The shares cover all machines until 90% had finished mapping. What they leave went to the node's other threads and to the hosts, and none to the disk.

| Job | Seconds | Limit | Mapping ended: half; 90%; last | Computing | Network and kernel | Idle | What made it late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The main query, to a usable estimate (8 runs) | 0.50 (0.27 to 1.15) | 0.01 | | | | | `started` came only halfway through. |
| The main query, exact (3 runs) | 1.3 to 1.8 | 0.04 | 1.0; 1.0; 1.5 | 4% | 8% | 77% | Its rounds. The hosts took 29% of the last machines. |
| The top 20 of 20 million keys, exact | 4.6 | 0.35 | 2.0; 3.0; 4.0 | 11% | 14% | 59% | The last machines had taken over chunks, which they had to fetch. |
| A grouping of a grouping by id, exact | 26.9 | 0.45 | 6.0; 8.5; 16.0 | 25% | 15% | 47% | Its cuts, at 14, 18, 23 and 27 s, each of which waited for its slowest reducer. The 18 s after the 90% were 70% idle. |
| Building the sample of rows | 81 | 3 | 45; 46; 52 | 5% | 16% | 62% | It went on for 29 s after its last mapper. The store's limit is not known. |

The three samples together took 150 s and fetched 161 GB. While they were being built, the main query needed 31 s and 98% of the rows to become usable.

## Days

Most analysts watched for another 2 to 12 s once an estimate was usable. A day had two rushes, and four more users who kept the grouping of a grouping running. Jobs were given 30 s after the day to end.

| Times are in seconds | 80 analysts, for 120 s | 800 analysts, for 75 s | 80 analysts, for 75 s, with 20 machines cut off in a rush |
| --- | --- | --- | --- |
| A usable estimate: median; p99; slowest | 0.41; 1.65; 5.1 | 0.68; 2.7; 16 | 0.43; 5.4; 5.5 |
| Its medians: to `started`; on to the first estimate; on to a usable one | 0.16; 0.10; 0.10 | 0.30; 0.17; 0.15 | 0.18; 0.11; 0.11 |
| Exact answers that analysts wanted and got | 105 of 106 | **243 of 568** | 62 of 66 |
| The wait for those: median; p90 | 3.2; 14 | never | 3.4; 18 |
| A lookup of one customer: median; slowest | 3.2; 27 | 123 of 176 never came | 3.9; 17 |
| Heavy jobs that finished; their times | 2 of 5; 103 and 107 | 1 of 4; 94 | 3 of 5; at most 93 |
| Jobs that went over 10 s without a refresh; the longest gap | 3; **45** | 10; **44** | 4; **29** |
| Computing | **15%** | **17%** | 18% |
| The node's other threads | 7% | 15% | 9% |
| Network and kernel | 17% | 27% | 19% |
| Taken by the hosts | 11% | 15% | 12% |
| Idle | **51%** | 26% | 42% |

That run's client waited 5 s for a silent node, where ours wait 2 s. In the first and last columns, every wait of over 5 s includes such a pause.

The same load was no trouble for four nodes on one machine of 32 cores, with about as many rows a core. The p99 was 0.15 s for 80 analysts and 0.14 s for 800, no exact answer was missing, and the longest gap was 4.5 s.

## What follows

1. **Jobs wait their turn beside idle machines.** Only four may finish at a time, a wide one computes on a machine for 2 to 12% of its life, and the median queue was 11 jobs. That the queue starves exact answers is an inference.
2. **Coordinating costs more than working.** Under 800 analysts, the network and the node's other threads used 2.5 times the time of computing. A job wrote 21 keys in etcd and read about 230.
3. **Load is mistaken for failure.** On that day, which had no fault, work was taken from a node 2,700 times and reducers were moved 400 times.
4. **A heavy job spends its time on cuts.** Mapping was a third of it. One that ran under load answered at 13, 33, 75 and 103 s.
5. **A usable estimate takes 50 times its limit**, and the scan is not the reason.
