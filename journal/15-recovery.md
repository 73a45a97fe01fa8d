# 15. Rebuilding a lost partition

A new reducer can start from a checkpoint, fetch the parcels that each node has kept, or both. Whatever it still lacks
is mapped again. Commit e8b3ce4 has a switch between the three (`FIRSTLIGHT_TRIAL`), which was removed afterwards.

One node of 16 was killed once 80% of the chunks were mapped, in a job with 6,000 maps and 200 reducers. Small state is
500 groups over 180 million rows; large state is a group for each of 60 million rows. So most maps were empty. Each row
is one clean run and one with the death, on a machine that was **shared and overloaded** (load 120 to 140 on 32 cores):
trust the counts, the CPU time to about 20%, and the waits hardly at all.

| State | Recovery from | Clean run: CPU s | checkpoint MB | With the death: chunks rerun | longest wait s |
| --- | --- | --- | --- | --- | --- |
| Small | both | 50 | 18 | **1.4%** | 4.8 |
| Small | kept runs | 48 | 0 | 4.1% | 4.0 |
| Small | checkpoints | 42 | 7 | 34.2% | 7.8 |
| Large | both | 44 | 470 | 4.7% | 4.2 |
| Large | kept runs | **28** | 0 | 6.3% | 4.9 |
| Large | checkpoints | 28 | 0 | 7.2% | 3.1 |

The last row says nothing of checkpoints: its jobs took under 4 s and wrote none, and little can have been committed by
the death. In every run just the dead node's 12 partitions were rebuilt, with 180 fetches: one for each partition and
living node.

- **Checkpoints alone lose.** Everything that *any* node committed since the last one is mapped again.
- **Kept runs alone** lose only what the dead node had kept. That is a sixteenth of the work so far, spread over the
  others. But it grows with the job's age, and every answer waits for it.
- **Both** make that wait short, and cost little while the state is small. On large state they added half to the CPU time of
  a job with no failure, to save 1.6% of the mapping in one that has.

So runs are always kept, and state is checkpointed only while it is small beside the work that it stands for: 32 KiB
for each chunk. A group for every row never is. `top_customers` is once most of the reference table has been read.

**That rule was wrong,** and lasted an hour. It took every chunk to cost 3 ms. On quiet machines, `make bench-faults` runs
jobs with costly chunks, whose state never qualified: when several of five nodes died, one waited 43.5 s for a refresh
while their work was done again. State is now checkpointed while it is small beside the job's *time*, at 10 MiB for each
second of each thread. A blocking job, for which nobody awaits a refresh, writes none. With that rule, on a quiet 8-core
machine, the job of 6,000 maps and 200 reducers rebuilt 12 partitions, and reran 0.8% (small state), 5.7% (customers) and
3.7% (large) of its chunks, with a longest wait of 1.7, 1.9 and 3.1 s.

Wrong guess: that spacing checkpoints by ten times their duration would hold their cost to a tenth. The first is written
before anything is known of that, by every partition on the node.

## Moves that spread

With one node of 20 frozen, 15 partitions moved where one should have. In a trace of another such run, a sender accused
the node that had just taken the lost partition on. A sender merges a few slices at a time, and that node's second slice
was still in the sender's own queue. Each false move brings reruns, and so longer queues. A sender now accuses a reducer
only while it is waiting for that reducer. After that, exactly one partition moved, frozen or slowed, at a load of 200.

False moves have not gone altogether. At that load a clean run once moved 2 partitions, and a run with one death 56 of
200. The cause was not traced; two seconds of silence from a starved node would be enough.

## Losing one node of sixteen

Four clusters ran side by side, each a job with a group for each of 100 million rows, at a load of about 200. The
throttle was the overload itself. Each cell is the job's seconds, then the longest wait for a refresh.

| At 80% | One queue for all that a node sends | Recovery has a queue of its own |
| --- | --- | --- |
| Nothing | 56, 9.9 | 59, 17.3 |
| A node dies | 52, **30.9** | 68, 8.5 |
| The coordinator dies | 53, **35.6** | 61, 10.5 |
| A node is slowed tenfold | 56, **32.8** | 70, 12.9 |

The jobs took at most 1.18 times the clean one. But at first answers stalled for half the job: kept runs
and reruns waited behind the last and largest parcels, which no answer needed yet.

## The test, reviewed

Someone who had not written `tests/test_limits.py` reviewed what was changed in it after it failed.

- **Killing once 80% is mapped** is sound. In three runs the kill came at 82%, and a job that had ended would fail the test.
- **The bound on reruns is looser than it reads.** It allows all that the dead node had mapped and 2% more, about 14% of
  the job, so it would pass with no checkpoints. And it trusts `chunks_rerun`, which leaves out races. With eight nodes on four
  shared cores, three runs reported 492, 257 and 659 of 8,000 chunks, while the nodes' own counters showed 492, 1,007 and
  **1,880** mapped twice, against a bound of about 1,130. A run with no death reported 0 and mapped 382 twice. This is not fixed.

Since then `chunks_rerun` counts the losers of races, and a story holds it to the simulator's own count. The test bounds
what the nodes' counters show. Another story demands that a death costs little more than a second of its node's work,
and fails if checkpoints are 5 s apart. [21](21-the-wait-around-a-fault.md) replaced the rule for checkpoints.
