# When most nodes restart, a rebuild stays on a busy survivor after they are back, so a refresh can take far over 10 s

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tenth auditor
- **Tests:** `crates/sim/tests/stories/deaths.rs::nodes_that_come_back_relieve_a_busy_survivor_of_a_rebuild`

**How it showed.** In [the tenth audit](../audit/runs.md), on busy cores, a storm of faults left one node of five, with one
thread, and the running jobs' work was moved to it. The other four were back within 2 s. Four of those jobs then had no refresh
for 12.2 to 26.6 s from the storm's end, and none of their work was moved again, while short jobs went on ending. No answer was
wrong. In the simulator, with nothing saved, four nodes that restart after 3 s cost a gap of up to 10.6 s, and a fifth that is
busy for 60 s costs 13.0 s. Both together cost 82.5 s.

**Cause.** By reading. A recompute is divided again only if its node lags (`Recomputes::withdraw_late`), and `Peers::lags`
leaves out time in the queue and gives a busy node an allowance, so that load alone moves nothing. Only a continuous job's
reducers are ever evened out. [The rule for a job's last maps](jobs-last-maps-wait-for-a-busy-node.md) does not apply during a
rebuild. That the audit's waits had this cause is inferred from the nodes' logs, which do not show where a recompute runs.

**Fix.** Once twice as many nodes could share a recompute, its long parts that are less than half mapped are divided again, without the survivors.
With the survivor's fifth left to it, the gap was still 66.6 s. Dividing short parts too made a huge block start again, in a seed of `seeds.rs`.

**Cost.** Up to half of a part is mapped once more. It was measured only in the simulator.
