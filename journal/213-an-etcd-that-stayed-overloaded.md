# An etcd that stayed overloaded

## The problem

On 400 one-core machines (`301256f0`), the first day of the full load collapsed, and had not recovered 7 minutes later. etcd 3.4.23 had three members of
2 cores. A day without the stream and without gained files was fine, and so was the full load on 100 machines. No wrong answer is known.

| Seconds since the stream began | Of a member's 200%: busy, stolen, idle | Seen |
| --- | --- | --- |
| -10 to -5 | 44, 1, 157 | |
| 0 to 5 | 84, 3, 112 | |
| 5 to 25 | 91 to 101, 3 to 10, 88 to 105 | At 8 s a standby replaces a sequencer. At 12 s the table gains a version |
| 25 to 30 | 139, 22, 37 | One member logs 199 slow requests or other lines in second 27, after 13 or fewer in each before |
| 30 to 35 | 151, 43, 4 | The first renewal fails at 30 s. A new leader is elected at 35 s, and the first expired lease is back at 39 s |

Over the members' life of 19 minutes they started 512,000 watches, 142,000 grants of leases, 741,000 renewals, 447,000 reads and 51,000 transactions, and
sent 33.5 million watch events for 39,000 puts. The counters were read once, at the end, so they do not separate cause from effect.

## What tipped it

**Not proved.** The load doubled when the day began and then stayed level for 25 s, so nothing ran away before the members ran out of time. The new version of the table, at 12 s,
left no step. The rise came with a rise in time stolen by the hosts, and we cannot tell which led. Of one member's first 36 slow reads, 24 were of partitions' heads and 9 of the list of
streams. By reading, these are the steady terms:

- Each node renews its lease four times in its life span. The members were a fifth busy before the day began.
- Each batch that is ingested lists the streams and reads its partition's head, to see whether it has halted. A node shares each read for 0.5 s, which saves almost nothing once
  batches are spread over 400 nodes and 32 partitions. The bound is 2 × nodes × (1 + partitions) reads a second, or two for each batch.
- Each node that follows a partition that it does not sequence polls its head five times a second, and each sequencer stores it as often. A head was 1 to 4 kB.

## What kept it down

These are read from the code, and agree with the counters.

1. **Watches chased the preferred member.** A request is hedged after 250 ms, and whichever member answers becomes the preferred one. Each of a node's eleven or so watches
   then reconnected at once. When all members are slow, that can happen at every request. A watch resumes from its last event, so etcd must search its history, and a quiet prefix's last event has
   been compacted, so the watch lists again. Of that member's 126,000 slow reads, about 118,000 were lists of the eight prefixes that every node watches. `tables/` alone, which a node watches four times, had 39,700.
2. **A lost lease was replaced at full speed.** Each try is a hedged grant and a hedged put, which bypass the gate, and the next came 100 ms after a failure. etcd granted
   131,000 leases, and each that expires is one more write.
3. **Each lease that comes or goes is an event for every node.** That is nodes squared, and probably most of the 33.5 million events. It also moves partitions, which restarted
   sequencers 1,789 times, and makes nodes check for jobs to take over.

## What changed

The first two now share one schedule of pauses: three of zero, and then from 250 ms, doubling with jitter, to between 4 and 8 s.

- A watch that has moved stays for the next pause, and reads on meanwhile. It does not move at all if its member is preferred again by then. After 15 s on one connection the schedule starts again.
- A new lease waits for the next pause. One successful renewal starts the schedule again. Renewals, life spans and fencing are as they were.

The cost: after a long overload a node may rejoin 8 s later, and a watch whose member freezes just then may lag by as much.

**Neither gain has been measured**, on any cluster. By arithmetic, 400 nodes now move at most about 730 watches a second, where the collapse averaged about 1,200 and was limited by etcd itself. So this may
not be enough. Reconnecting after an error still waits only 200 ms, because recovery from an outage depends on it.

## Not tried, in the order that we would try them

1. Ask etcd for progress notices, so that a quiet watch resumes from a recent revision and need not list again. Share one watch among a node's readers of a prefix.
2. Move watches only when their own member has stopped answering, and not whenever another is quicker.
3. Learn of halts and dropped streams without a read for each batch. Those reads bound how long a batch can be accepted after a drop, so this is not a small change.
4. Leave partitions where they are while many members vanish at once.

To settle the cause, read etcd's counters every second through the first minute of a day.
