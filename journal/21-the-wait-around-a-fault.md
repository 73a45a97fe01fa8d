# 21. Where the wait around a fault went

The limit is a refresh every 10 s, and the aim is 5 s. Entries [12](12-the-fault-test.md) and [15](15-recovery.md) left
waits of 14.5 s, 17 s with no fault at all, and once 120 s. They had four causes. Unless it says otherwise, each figure
is from a quiet machine of 8 cores.

## 1. Mapping again what the last checkpoint lacked

A checkpoint was of the whole state, at most every 2 s, and after ten times as long as the last had taken. When four
nodes of five die, one node redoes four nodes' work for all that time.

| Option | Requests to the store | Verdict |
| --- | --- | --- |
| The whole state, now and then (until 774d708) | a write, a list and a delete for each partition, up to every 2 s | too old when it is needed |
| Each slice as it arrives, already encoded | senders times partitions: 80,000 a round on 400 nodes | not built: S3 takes 3,500 a second on a prefix |
| **What each cut added, merged** | one write for each partition, and at most about 30 a second for a job | chosen |

A home's checkpoints are a *chain*: the whole state, then gains. It starts over in the same keys, so nothing is listed
or deleted, once it would cost twice the state to read. Small state is always one link. Labels make any mixture of old
and new links safe. The budget is now for all that a home has written, and is divided among the node's jobs; before,
each of 80 jobs took the whole cluster's time for its own. Writing never goes ahead of another job.

**What it costs.** `make rush` on 200 million rows, eight rushes beside the same eight from a build that writes no checkpoints
at all. The p99 wait was 4.0 to 10.4 s with them and 3.6 to 10.3 s without, and was longer in four pairs of the eight. CPU time,
taken against DuckDB's in the same run, was from 7% less to 24% more, and 8% more on average. The budget had meant that to be 2%. One
reason is that it divided a job's whole age by the number of jobs still running, so the last of a rush got far too much.
It is now earned as time passes. That has not been measured.

## 2. Waiting for a lease, and for silence

Every job found out for itself that a node was dead, and an heir waited 3 s for the lease. The exchange already knew
better, so a node now keeps one list of suspects for all its jobs. A refused connection ends the wait at once. Silence
does after 1.25 s, if most of a few witnesses reply and one agrees. Only the fence decides who coordinates, as before.

Wrong guesses: one witness would do (the smaller side of a partition has one, and took the job back: 14.3 s in the
simulator); and a quick takeover was enough (a client's stream still read the ledger only every 1.5 s).

`make bench-outage`, 16 analysts on four nodes, about 500 jobs a cell. Seconds to a good estimate, p99 and slowest:

| One node | Before | After |
| --- | --- | --- |
| is left alone | 0.94, 1.06 | 0.82, 0.89 |
| dies | 0.88, **4.30** | 0.75, 0.83 |
| freezes | 2.29, 2.48 | 2.24, 2.28 |

A freeze gained nothing. We take its 2 s to be the command's wait for a submit before it also asks another node. A
shorter one would plan queries twice in a rush, so it stays.

## 3. A slow reducer with nothing to compare it with

Slowness was judged against the majority of reducers. One or two have no majority, and since time alone cannot tell a
slow node from a large partition, patience had to grow with each move. Mapping pace is no witness either: a healthy node
that is busy reducing maps nothing. So each node measures its own *slowdown*: the time that its threads were busy, over
the processor time that they got. That says nothing of the work. A home moves if its node's is at least 6, and four
times the usual, and an answer is 1 s late.

| Simulated, a node 100 times slower | Longest wait without | With |
| --- | --- | --- |
| A lone reducer | 69 s | 7.3 s |
| One of two homes of stages | 203 s | 9.1 s |
| One of eight | 10.7 s | 9.3 s |
| A partition's second slow node | 122 s | 6.9 s |

A node whose every instruction is slow cannot tell, and is still judged in the old way.

## 4. One page for each chunk

With the first three mended, a job of 73 s with a group for each of 100 million rows still waited 12 s with no fault, and
23 s with one. We had blamed evaluation. Its estimates showed otherwise: coverage was 6% when 80% was mapped. Each page
of a slice is a step on a compute thread at both ends, and each step waited for a chunk of over a second to end. Now one
more thread, the *courier*, runs errands once no thread has begun a turn for 50 ms. Stages also got 10 ms for each
chunk, however long that was; they now get equal time. A node with under 512 MiB has no courier.

That job on 16 nodes, which share the 8 cores. One run each; the two columns' filters are not quite equally costly.

| At 80% | Before: seconds, against clean, longest wait | With the courier |
| --- | --- | --- |
| Nothing | 73, 1.00, **12.1** | 78, 1.00, 5.7 |
| A node dies | 84, 1.15, **23.1** | 88, 1.12, 6.1 |
| The coordinator dies | 84, 1.16, **22.0** | 86, 1.10, 5.1 |
| A node is slowed tenfold | 74, 1.02, **17.3** | 94, 1.20, 6.2 |

With the same filter, the job that loses a node took 79 s before: it now makes twice as many estimates, and they are not
free. With small state, before the courier, the job took 43 s and the worst ratio was 1.06.

`bench.limits loss` had never finished on 8 cores. It ran four such clusters at once, and slowed all 64 nodes by stopping
and waking them, where a late signal lengthens the next stop. It now runs one at a time, with a costly filter.

## Results

`make bench-faults`: the longest wait in seconds, with small and with large state.

| | Before | After 1 to 3 | And with the courier |
| --- | --- | --- | --- |
| Each of 27 kinds once: the worst | 4.8, 8.7 | 4.5, 6.9 | 2.8, 6.8 |
| Kinds over the aim | 10 | 2 | 1 |
| Several nodes killed, the worst of four | 5.5, 9.0 | 3.1, 4.5 | |
| All killed, from the healing | 2.2, 5.5 | 1.8, 3.3 | |
| A minority cut off | 5.1, 6.5 | 4.8, 3.6 | |
| A slow node | 1.9, 7.6 | 1.4, 7.1 | |

These machines were less crowded than those of entry 12, so even the old code met the limit here. The five nodes have one
thread each, so the courier also gives them a core that was spare.

With one reducer of twenty frozen or slowed, the others mapped at 1.41 and 1.98 times their clean pace. That job lasts 5 s
and its clean run came first, so this shows only that mapping does not stall.

After 1 to 3, `make chaos` struck 625 faults on twelve clusters, with doubled ones among them, and every promise held. Its nodes are too small
to have a courier. Of a million seeds, 700,000 plain and 200,000 with stages passed. Of 100,000 continuous ones, six made no
progress in time. In five a reducer dropped a refill on reaching its base. In seed 2000008479 a mapper that cannot reach a
home loses a race at every milestone, and is never blamed.

**Still open.** When a partition leaves the coordinator and its client on the smaller side, the client may try several
nodes there, at up to 5.5 s each: 12.1 s in the simulator. Sending it away sooner would also send it away from the last
survivor of a crash.

## Races during a recovery

The test of a dead reducer, tightened to count races, failed in a full run: 1,055 reruns were reported, where 470 chunks had been mapped
twice. A refill was counted whole each time that it was dealt, and is now counted once. Six copies of the test at a time then showed real
waste too, up to 2,592 chunks for 855 lost. We take the cause to be that a node which is busy with a rebuild maps little, and looks like a
straggler. No race now starts until two reports after the last rebuild. Run alternately, 1 of 12 failed without that, and none of 12 with it:
too few to prove the cause. **It was not the whole cause:** the next full run, at a load of 100, mapped 2,155 twice for 751 lost.

A pace is that of the last 32 chunks, which may be a sixth of a second, so one hiccup makes a node look several times slower. A shift is now
raced only after it has seemed worth it for three reports. Of 34 runs, up to ten at a time, 32 then passed. **Two still failed**, with 1,036 and
1,056 reruns reported for 787 and 695 lost. In both the reported figure was above the measured one, so something is still counted twice; a reader
points at refills whose node is withdrawn. The same reader notes that a refill which no report lists is discounted whole, which can count too few.
The test was not changed.

It then failed once more, among other tests, and its figures were not kept. With every race and refill logged, to catch one in the act, 42 more runs all passed.
