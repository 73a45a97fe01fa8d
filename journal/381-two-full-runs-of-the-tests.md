# 381. Two full runs of the tests

Eight branches of this work met in `4af79e33`. Its run shared the machine with two overload benchmarks and the audit, at a load of up to 4,500, and was stopped after 34 minutes.

| Its failures | Cause |
| --- | --- |
| Two stories of the simulator | Recomputes all began with one node, and a lane had all three copies on slow nodes. Both were mended in the system. |
| A drain | [A drained node was given work](bugs/jobs-drained-node-is-given-work.md). |
| A large slice | [An early answer carried its offset](bugs/sql-early-answer-with-a-large-offset.md). |
| The text of a 429 | It had been reworded. |
| Greedy queries | None of six was too much any more, so [the test was changed](bugs/changed-tests.md). |
| Eight timeouts, 503s and failures to start a thread | Probably the benchmarks, whose nodes had 2,750 threads waiting for the disk. They were not traced one by one, and nothing was changed for them. |

`aaa63125` then passed from a clean checkout on a quiet machine, in 30:23. **That misses the goal of 30 minutes**, which `a54b7bf1` had met in 27:11.
The critical path was the build (6:18), the computing lane (13:12) and the heavy lane (10:51). The new tests have no recorded durations yet, so `make durations` is the first thing to try.

Most timings in entries 310 to 372 were taken at a load of 50 or more, and several could not tell a gain from the noise. Eight lines of speed work are too many for 32 cores.
