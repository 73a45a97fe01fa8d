# 95. What shared scans could save

**The question.** Exact scans that run together read the same decoded columns from memory, each at its own time. Would it pay to
run them all over a block while it is in the processor's cache?

**Not built, and not measured in the engine.** The virtual machine has no hardware counters, so `perf` cannot give the share of
stalls. Instead two plain C loops ran over blocks of 122,880 rows: on one block again and again, and on 200 blocks in turn (490 MB).
Processor time in nanoseconds a row, three runs, while other work loaded every core and the memory bus:

| Loop | From memory | From the cache |
| --- | --- | --- |
| Compare one 8-byte column with a constant | 1.40, 1.91, 1.98 | 0.22, 0.23, 0.20 |
| Count and sum by 500 keys, over 20 bytes a row | 4.80, 4.14, 4.84 | 1.63, 1.37, 1.48 |

So on a saturated machine, memory is two thirds or more of the time of the tightest loops. **The bound is not small.** It is an
upper bound: the engine does more for each row than these loops, the first job to read a block still pays, and a quiet machine has
more bandwidth. Only the jobs that need the same columns of the same blocks would gain.

**What it would cost.** [The least work left first](94-short-work-first.md) runs a user's jobs one after another, which cut the
median wait for an exact answer from 15 s to 10 s. A shared scan makes them all end together. It would improve that median only
if it more than halved the work, though any saving brings the last answer forward. A map must also be read in its planned order,
so jobs could share only while they had the same seed and were at the same rank.

The next step is to time `Program::map` itself twice in a row on each block, on a quiet machine.
