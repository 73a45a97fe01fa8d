# 68. A pause during a rebuild

Entry [21](21-the-wait-around-a-fault.md) left the test of a dead reducer failing now and then, cause unknown. A reviewer
made it fail in 7 of 11 runs by stopping one survivor for 0.8 s just after the kill.

## Three causes

The same story in the simulator has eight nodes and 200 partitions, with the pause at 40 moments 50 ms apart. Five of
those moments cost extra mapping. With eight partitions none did, since checkpoints then leave almost nothing to fetch.

| Chunks mapped twice, at those five moments | | | | | |
| --- | --- | --- | --- | --- | --- |
| With no pause | 96 | 89 | 86 | 93 | 94 |
| With the pause | 366 | 228 | 324 | 351 | 299 |
| Once every new reducer is waited for | 119 | 114 | 324 | 129 | 126 |
| And late holders too | 96 | 89 | 86 | 93 | 94 |

1. **Recomputation began before every new reducer had said what it lacked.** A paused node has not yet read the orders
   that give it partitions, so it reported no search. Its reducers then asked for the same chunks as the others had,
   and those were mapped a second time. The coordinator now waits until each such node has confirmed its orders, or has
   been given up as silent. Nobody had guessed this cause.
2. **A holder of kept runs that was 400 ms late was passed over.** It now gets the 3 s that any slow node gets.
   Deleting the short timeout altogether failed another story: when nothing is saved anywhere and a second node is slow
   or dead, the wait for a refresh rose from 9.9 to 11.7 s. So the short timeout remains only while most of the cut is
   missing, when the last quarter of the holders cannot avert a long recomputation. (Keeping it only if *nothing* had
   been found did not mend that story.)
3. **`chunks_rerun` booked recomputation when it was dealt, and discounted some of what was taken back.** Each node now
   counts the chunks that it recomputes, as it counts its other costs, and the discounting is gone.

## Real processes

Eight nodes, 200 reducers, a kill and the pause. A run fails if more was mapped twice than the dead node had mapped, plus 2%
of the job, or if another node's partitions moved. No quiet machine was to be had: all of this is on 32 shared cores.

| Load average | Before | After |
| --- | --- | --- |
| about 60 to 70 | | 1 of 16 failed |
| 90 to 135 | 1 of 8 | 3 of 35 |
| 110 to 135, side by side | 0 of 12 | 1 of 12, with a trace |
| 85 to 160, five clusters at once | | 13 of 40, with a trace |

So **these runs do not show the gain, and the test is not reliable on a machine that is three times oversubscribed.** On a
starved machine every reply is slow, so the short timeout, which was five times the slowest reply, was seldom the one that fired.
The traces show two other causes, neither of them particular to a rebuild:

- Nodes got a third to a seventh of a core, unevenly, and the slowest were raced, often before the kill. A race maps
  all of the straggler's uncommitted chunks again: 485 to 921 of them here.
- A sender accused a reducer because one of its 25 slices was 3 s late, or because a slice that had once been lost had waited
  4 s, while that node was taking other slices. In seven runs with the trace, moves then caused more moves, up to 2,105
  of them. The trace writes to a file under a lock, so it may have fed that.

Both are load feeding on itself, and are not mended. A sender could measure a node's delay from the last slice that it took.

## A bound that needs checkpoints

With 200 partitions a job's checkpoints are 6 s apart, and in a job this short they spare little. So the old bound stays
for that case, and a second test has three partitions, and allows a third of what the dead node had mapped. It redid 1% to 6% in six
runs. With a file in place of the checkpoints' folder it redid 100%, in both of two runs.

## A slow home of stages

Its story allowed 11 s, for a wait of 10.6 s: 4.1 s of rest after the last answer, 1.1 s of stages, 3.2 s to judge the slow
run, and 2.3 s to run its stages elsewhere. A shorter rest would give estimates more than a third of the job's time. But a run of a
stage is compared only with runs that had as much to read, and without its queueing, so it needs less allowance than
other waits: three times the usual and at least 2 s, in place of five times and 3 s. The wait is now 9.8 s, and the story allows 10.
Stages that take longer than this story's 2 s can still pass the limit.
