# 69. Ingest under overload

## Two reads of etcd for each batch

A batch read its stream's name, and its partition's head to see whether that had stopped. A read that is slow is sent
again every 250 ms, so after a pause etcd woke to a backlog that the senders kept full.

The read of the name cannot simply go. A node that had missed a drop would acknowledge batches into a log that is about to be
deleted, while their senders believed them to be in the new stream of that name.

| Option | Reads | Verdict |
| --- | --- | --- |
| Trust the watch of the streams | none | A watch may lag without bound, and says nothing when it does. |
| Delete the log before the name, so that a stale append fails | none for the name | Kafka's brokers apply a deletion some time after it is confirmed, and a drop would need Kafka to be up. |
| Each batch waits for a read that began after it arrived, and batches share reads | one under way for each key | Needs no clock, but a quick etcd is still read for nearly every batch. |
| **The same, but a read is good for 500 ms from its start** | at most two a second for each key | chosen |

Only the last was built. It is a lease: a drop does not return, and a creation does not take its name, until 625 ms have
passed. That costs each of them as long, and assumes that monotonic clocks run at about the same pace, which
[the guarantees](../docs/guarantees.md) now say. A name that the lease does not list is looked up afresh, so a new stream can be used at once.
A partition that stops may take batches at other nodes for half a second more; it always took them until its sequencer noticed.
Batches that come more than half a second apart still cost their reads.

Three nodes, 2,400 senders of one record a second, and etcd stopped for 15 s. The reads are all that etcd served, once 2,400 batches had
been acknowledged after the pause. One run each, on a loaded machine.

| | Reads | Batches | The whole test |
| --- | --- | --- | --- |
| Before, nodes of 512 MiB | 4,774 | 2,517 | 42 s |
| Before, nodes of 4 GiB | 27,927 | 2,447 | 39 s |
| After, nodes of 4 GiB | 56 | 3,505 | 24 s |

The old build did limp on here, at eleven reads for each batch, where the reviewer's stayed down. So the test bounds the reads too.

## Room for bytes that never came

A body reserved the length that it announced, so a few sockets that sent nothing took all the room for batches, and 128 all
the room for submits. It is now charged as its bytes arrive. That leaves the sender who delivers all but the last byte.

| Option | Verdict |
| --- | --- |
| Half of the room for each user | The least room is 16 MiB, which one batch may need. And one user often sends everything. |
| A short deadline for a stalled body | A sender can trickle, or start again. The deadlines stay at 30 s and 2 minutes. |
| **The user who holds the most loses an unfinished body to one who holds less** | chosen: max-min fairness, with no room left idle |

Large submits used to wait for room. Bodies that had each partly arrived would wait for each other, so they now get a 429,
which the clients retry. A request to explain a query was charged to nothing, and now shares that room. One user could also keep all
16,384 connections open and idle, and may now have half.

Not mended: slow senders can still fill the room against others of the *same* user, for 30 s at a time.
