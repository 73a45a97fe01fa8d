# What a stream may believe: timestamps, topic names, keys, query names and silence

**The problem.** A review from outside found six ways in which a stream gave a wrong answer, or none, without saying so. Each
now has a test through the binary, and each of those tests was seen to fail on the build before. The options below were judged
by argument; only the cost of the 409 was measured.

## A producer's timestamp is not an arrival

The watermark must not pass a message's arrival, less the lateness. In an existing topic we took Kafka's timestamp for the
arrival, capped by our clock. The cap hid the mistake while we kept up. In a backlog it does nothing, and one fast producer
made the others' records late. The cousin: a slow producer's timestamp made good records `future`.

| Option | Verdict |
| --- | --- |
| Refuse topics without `LogAppendTime` | Right, but it refuses Kafka's default. |
| Believe timestamps to within `--ahead` | A producer that is faster still makes records late after an outage. |
| Believe none: read the clock, ask where the log ends, and pass that time once the end has been read | Always right, but a week's history would hold all its windows open until the last record. |
| That, except for what the topic held before the stream was created, which is believed to within `--ahead` | Chosen. |

An arrival is now a pair of bounds. The earlier limits the watermark, and the later decides `future`. The probe is the one
that idle advances already used, so a replay needs no new state. The price is that an outage's windows close together.

## A topic's name is not its identity

| Option | Verdict |
| --- | --- |
| Notice that the offset is out of range | What we had. It misses a new topic that has grown past our offset. |
| Read the last message again, and compare digests | It may have expired, and there is none before the first. |
| Kafka's topic id | Chosen. The Rust wrapper lacks `DescribeTopics`, so it costs one small file of unsafe calls. |

An existing topic is described after each chunk is read and before it is decided, in place of the call that counted its
partitions; and after a chunk is read again. Our own topics are described when a sequencer starts.

## Another body under the same key

| Option | Verdict |
| --- | --- |
| Claim each key in etcd, or in the shared store | A write for every batch, and an hour of keys to collect. |
| Ask the sequencer before the append | Two bodies that race are both told that the key is new. |
| Append, then wait for the stored decision | Right, but a chunk lasts 200 ms, and other nodes poll each 200 ms. |
| Append, then ask the sequencer what it read; follow the decisions if it has not answered in 250 ms | Chosen. |

The order of the log decides, so the answer need not be stored before it is given. One sender, batches of 1,000 records, 300
with a key and 300 without (which do not wait) in turn, on three nodes of a machine with a load of 60 on 32 cores:

| Log | No key: median, 99th percentile | With a key |
| --- | --- | --- |
| Embedded | 6.7 ms, 16.1 ms | 9.0 ms, 21.6 ms |
| Kafka | 30.4 ms, 88.3 ms | 31.1 ms, 82.1 ms |

The larger price is in availability: a partition with no working sequencer acknowledges no batch that has a key. A submit
whose key was used for another request now gets 409 too, not 400, and no longer takes a name for the other request's job.

## A name that is used again

Refusing every resume by a reused name would punish the new job's readers for ever. So `seq` goes on from the name's last
window, and the name keeps that count after its job is collected. A reader that left off inside an earlier job gets 409,
since serving it the new job would skip the rest of the old one.

## A sequencer with nothing to decide

The standby assumed a decision twice a second. A sequencer that waits out `--idle` has none to make, so the two fenced each
other in turn, and each takeover began the wait again. Storing the timer would have closed the windows and left the fencing.
Instead the sequencer probes the log each second that it stores nothing, and stores the probe's time once it has read to the
end. That heartbeat cannot come from a node that is cut off from the log. The standby's exception for empty partitions went with it.

## Joins to what is still growing

A continuous query pins the tables that it joins to. For a stream's table, or a running query's windows, that is not what
the query seems to ask, so it is refused until joins between streams exist.
