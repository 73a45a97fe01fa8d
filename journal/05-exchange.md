# Credits that count messages, on one connection

**The problem.** Two nodes share one connection for every job. A reducer that stops reading must not stop anything else,
nor fill its node's memory, and a coordinator's orders must not wait behind parcels. A message can be tens of megabytes
and is useless until it is whole.

## Flow control

These were chosen by argument; only the last was built.

| Option | Verdict |
| --- | --- |
| A window of bytes for each job | A few unread calls fill it, and the call that the reader is waiting for never arrives. |
| A window of bytes for each call | It cannot deadlock, but a job's unread data grows with its calls. |
| The reader asks for messages; small ones may go ahead, within a window for the call and one for the job | Chosen. What was asked for always moves, so full windows cost one round trip and never a deadlock. |

The windows are 256 KiB and 1 MiB, for each peer. A message goes ahead whole or not at all, so all the accounts are at
the sender. The price: a message over 256 KiB waits to be asked for, which costs a round trip each. That is
nothing on loopback, and has not been measured on a real network.

## Control behind data

Putting control frames first in our own queue is not enough, because they cannot overtake what the kernel already holds.
We timed a control message's round trip during a bulk call, through a proxy that passed 11 MB/s. The machine was shared.

| Bulk messages | Median round trip | With `TCP_NOTSENT_LOWAT` at 64 KiB |
| --- | --- | --- |
| 64 KiB | 19 ms | 12 ms |
| 1 MiB | 88 ms | 13 ms |
| 16 MiB | 351 ms | 13 ms |

Without the proxy, a small call takes 0.10 ms (p99 0.20 ms), one call carries 1.4 to 1.8 GB/s with its CRCs, and a
control round trip beside it takes 0.2 to 0.3 ms (p99 up to 7.4 ms, with 16 MiB messages).

## Crossed dials

The first design had each side decide alone which of two connections to keep. On paper, a late greeting from the
abandoned dial then looked like a reconnection, and killed the good one. Now the lower node chooses, and says so before
any frame is sent. A node that dials again while its peer still believes in the old connection is turned away, and the
peer pings the old one to find out.

## Silence

Silence is counted in our own heartbeats, eight of 250 ms, and not by the clock. So a process that wakes from a pause
blames no one, and a clock that jumps changes nothing. Heartbeats run only while a call is open or a message is
unconfirmed, so an idle connection sets no timer. A link is pinged once for each silence: see [37](37-hundreds-of-nodes.md).
