# Windows waited at their own node's gate

**The problem.** On 400 machines, windows were up to 24 s late, and standbys replaced sequencers as stalled ([entry 212](212-the-full-load-on-400-machines.md), section 3). We had inferred that the store was slow for them.

**The cause**, from day 4's counters. In its worst stall, three sequencers' nodes and the job's coordinator all looked alike:

| Node | Seconds | Requests sent to the store | Waiting at its gate | The gate's limit |
| --- | --- | --- | --- | --- |
| sequencer of partition 12 | 9 | 2 | 10 to 18 | 3.2, falling to 2.2 |
| sequencer of partition 27 | 9 | 4 | 7 to 11 | 3.1, falling to 0.3 |
| sequencer of partition 13 | 9 | 4 | 10 to 13 | 1.3, falling to 0.3 |
| coordinator | 6 | 4 | 18 | 4.1, falling to 1.1 |

So the requests had mostly not been sent. A slow store lowers the limit to two or three, and priorities order only the queue. A few requests that took many seconds held all the room. The counters do not say which, but heavy jobs
were uploading checkpoints in parts of 8 MiB. Every 32 decisions a sequencer must store a page before it goes on, so one of 32 partitions nearly always met such a stall.

| Option | Verdict |
| --- | --- |
| Write pages in the background, with two in the head | It would ride out a slow store too, but changes what a head means. |
| A longer timeout for standbys | The window would be later still. |
| **A sequencer's page, a cut's windows and the heartbeat pass the gate at once** | Each has one write at a time, so their number is bounded, as a commit's is. |
| **Two results may always be in flight beside larger transfers** | For a client's read of the window, and for every other small request that someone waits for. |

The four writes before a cut's windows also go together now, and not in turn.

**The gain was not measured here**, since one machine has no such store. A unit test shows the gate's part. A store that is itself slow for small writes still delays windows.
