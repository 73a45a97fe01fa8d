# What broke with hundreds of nodes

Each of these passed every test on four nodes, and the simulator on 1,000, which charges nothing for a packet.

## Pings that fed on themselves

The first job with 200 reducers on 200 processes (8 cores) showed one estimate, and then its nodes lost their leases. A
later run's first estimate took 67 s, and 6,400 partitions were moved. The profile had 64% of the time on the network
threads. Every pair of nodes had a call open, and each end of such a link sent a ping every 250 ms and answered the
other's: 320,000 packets a second were asked for. The slower that made the calls, the longer they stayed open.

| Change | Why |
| --- | --- |
| One ping for each silence, after a whole heartbeat with nothing heard | TCP does not lose it, so a second says nothing. |
| A slice's call opens with its first page, and a sender that has ended gets no credit | A small slice takes about half the packets. |
| A slice that waits for orders looks less and less often | It looked every millisecond, and there are 25,000 of them. |
| Small slices of a large parcel share a thread's outlet | One at a time, each of 200 waited out another job's chunk. |

They were measured together: the same job then took 12 to 24 s, and network threads 43% of the time. Two other costs
showed in earlier profiles. A parcel looked over all 200 of its slices at every event of any of them (3%), and the
thread that watches memory took 15% with a small budget, and now 8%.

**A wrong guess:** that compute threads were starving the network threads. With them at a lower priority, the run of 67 s
was the result. The profile of 64% is from that run, and the one of 43% is without it, so the two are not quite alike.

## Races into a cold cache

On 100 machines the main job ran a helper's race for up to 5,300 of its 81,000 chunks, and took 10.6 s instead of 3.3.
A race is judged by the usual pace, which is that of warm caches: 3 ms a block. A helper has to fetch each block first, at
about 45 ms. Worse, a node that loses a race never caches its own blocks, so it is raced again in the next job. A helper
is now expected to be 16 times slower when the table is in an object store.

With 80 analysts, the same cluster took up to 20 s to *start* a job. A submit's pilot reads one block, which is in
another node's cache, so it waited on a store that we believe those races had flooded. A pilot now gets half a second, and
then the job is planned without it. Each node also asked the store about 16 files a second during a warm scan, only to
notice a changed one; that is now three.

## Costs that grew with the cluster

- A coordinator was polled after every report, and a poll takes time in proportion to the cluster. After an idle poll,
  reports now gather for 20 times as long as it took.
- A pilot sees every customer as new, so any top-k query on a large table got 200 reducers, and 25,600 slices for its first
  estimate. The index bounds the number of keys that are integers; such a query now gets 32.

## Still broken at 400

The figures are in [performance](../docs/performance.md). The store collapsed under the full load, top-k queries in a rush
lose reducers that are only slow, and the job with 6,000 maps and 200 reducers had not finished from cold caches after 110 s.
