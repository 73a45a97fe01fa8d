# A cluster's first stream waited for cold brokers of one core

**The problem.** On 400 machines, the first stream's acknowledgements took up to 21 s, and its windows 15 s ([entry 301](301-the-merged-build-on-400-machines.md)). Later streams had at most 4.1 s.

**The cause**, from that run's records. Each of the three brokers had one core, and had never had a message.

| Seconds into the first stream | Batches taken a second, of 100 offered | The brokers' idle time, % | The nodes' |
| --- | --- | --- | --- |
| 0 to 3 | 2 | 0, 1, 0 | 16 |
| 6 to 9 | 26 | 8, 16, 0 | 33 |
| 15 to 18 | 66 | 0, 0, 0 | 64 |
| 27 to 30 | 142 | 8, 4, 0 | 43 |
| 54 to 57, caught up | 102 | 53, 33, 0 | 63 |
| *The second stream, 3 to 6* | 113 | 27, 36, 1 | 24 |

The nodes logged 375 lines about appends that had timed out at a broker, and three standbys stood in. The second stream had a new topic too, so creating one is not the cause.
The third broker had no idle time even then.

**Whose work was it?** I guessed that it was ours: 800 new clients at once. So I sent 100 batches of 150 KB a second to three new brokers from plain librdkafka
clients, with 32 readers. Each row is one run, on a busy machine. Three cores would give at most 30 CPU-seconds in each period.

| Clients | The brokers' CPU-seconds in the first 10 s | The second | The third |
| --- | --- | --- | --- |
| 400 producers and 400 idle clients, with the nodes' settings | 33.5 | 18.7 | 15.4 |
| Without the idle clients, or requests about telemetry | 32.2 | 18.9 | 16.4 |
| And metadata every 30 s, not every 2 | 29.0 | 15.0 | 16.6 |
| And empty fetches that wait 500 ms, not 100 | 28.4 | 12.8 | 12.0 |
| One producer, and such fetches | 25.9 | 12.8 | 10.6 |

So the guess was mostly wrong. Three quarters of the first period's cost remain with one producer, and a new broker needs over twice what it does 20 s later, as a JVM does while it compiles.

**What changed.** An empty fetch waits 500 ms, which delays no message. A node that only appends no longer makes an admin client, and no client asks about telemetry;
those two showed no gain above the noise, but spare each node some threads. The guide now says what a broker needs.

**What did not.** Metadata is still refreshed every 2 s, since nothing else shows that a frozen leader has been replaced. Sending every batch through its sequencer's
node would leave 32 producers, for at most a fifth of the cold cost, and one more node that each batch depends on.

**It has not been run on 400 machines again.** With brokers of one core, expect a first stream to be slow still.
