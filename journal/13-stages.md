# Stages are part of evaluating a cut

**The problem.** A join of two large tables, or an aggregate of aggregates, needs more than one shuffle. Early answers
must flow through all of them, at one cut, and a lost node must cost only its own part.

**What we chose.** Chunks, cuts and the ledger did not change at all. A job's stages run at its reducers' homes, between
the state and the yield, and are made afresh at each cut unless the state does not reach them. Each home works out from
its orders what to run and what to pull. Recovery therefore has no code of its own: a new home starts from the first
stage, and the others' pulls turn to it.

- An edition of a stage is labelled as a map is, with its source partitions for chunks. The checks of rules 1 and 2, in
  the protocol and again on the data, carried over as they were.
- The last stage's pages stream into `reduce`. So a program without stages is written, and runs, as before.

**Options that lost**, none of them built:

| Option | Why not |
| --- | --- |
| Each stage a job of its own, with a cut and a ledger | A stored write for each stage at each refresh, and a rule to keep the cuts in step. |
| The coordinator starts each stage when the last has ended | A round trip for each stage, and state that a new coordinator must recover. |
| Push output, as parcels are | The sender must track who holds what, across moves. Only the reader knows that it lacks something. |
| Pass on differences between cuts | Every operator, users' code included, would need to retract rows. |
| Run a stage as an errand on the pool | A join reads all of one side before its first page, and would keep its thread from other jobs meanwhile. A stage gets a stack of its own instead, and borrows a pool thread's turn for 10 ms at a time. |

**What the one-stage rules got wrong.** In the simulator, so in virtual time: eight homes, and three stages at each cut
(`crates/sim/tests/stories/stages.rs`, the worst of ten tellings).

| Story | The old rule | Now |
| --- | --- | --- |
| Stages of 2 s. Share of the job spent on estimates | 75%: the rest was capped at 4 s, less the effort | 26%: it rests twice the effort |
| Stages of 10 s. From the last chunk to the exact answer | 69 s: an estimate was finished first | 39 s: it is given up after 1 s |
| One home turns 100 times slower. Longest wait for a refresh | 191 s: all yield late together, so none stood out | 10.8 s: each run is timed from when its inputs came |

The rest has a price: without it that last figure is 8.5 s. And stages that take over 3.3 s in all are refreshed less often
than every 10 s.

**What it costs.** Four nodes in one process, one compute thread each, eight partitions, on a machine with a load of 140 on
32 cores. A chain of 102 trivial stages took 1.0 to 1.3 s, and one of 2 took 50 to 90 ms: about 11 ms a stage. Making and
shuffling 33.5 million rows of 28 bytes took 3.4 to 4.3 s, in pages of 8,192 rows or of 65,536 alike. The largest item in the
profile, at a fifth, was sorting rows to merge them.

**What the simulator found.** A stage may fail at an early cut and not at the last, so such a cut is passed over. We
let a cancel take effect after one, as after an estimate. Following a takeover the coordinator then had no answer to stop
with, and a client's coverage fell to zero. A cut at which `finish` failed had the same fault.

One seed in 100,000 ran out of time. Its nodes had no room to map until the next cut, and the job was resting to let them
map. Workers now say when they lack room, and that ends the rest. Such a job still runs its stages at every cut.

**A story that was changed after it failed**, as reviewed by someone who wrote neither. "A partition that has far more to
read is not moved" first made a partition slow at every stage, even one that pulls nothing. That was a wrong test: it looks
the same as the slow home that the next story must move. Making it slow only where it pulls more is right, and as
strict. But the old case was kept with a looser bound than it needs: two moves of that partition, and any number of
others (three in all). It now allows one move in all, and the system was fixed to meet that ([11](11-the-simulator.md)).

A second reviewer found the story with far more to read sound: it allows no move. The kept case is sound on moves, but
**looser** than its twin of one stage, which also forbids races and takeovers and bounds what is mapped twice. The slow
home's story is **looser** than the limit of 10 s, as below.

**Known limits.**

- A partition that is slow over its part of a table pulls nothing that would excuse it, and looks like a slow node. It is
  moved once, and then has sixteen times the patience. We had guessed that comparing input sizes would cover all skew.
- A slow home holds up a refresh for 10.9 s, which is over the limit of 10 s. Its story demands 11 s.
- A slow node is found only against a majority of like runs, so never with two partitions. Both are now
  true only of a node that [cannot tell that it is slow](21-the-wait-around-a-fault.md).
- Every stage's output is held until the next cut, for a home that may move, and cannot be evicted. A job needs room for
  all of its stages at once.
- The protocol does not compare a stage's attempts. SQL's agree, and a chain of users' programs checks its own
  ([22](22-what-did-not-fit.md)).
