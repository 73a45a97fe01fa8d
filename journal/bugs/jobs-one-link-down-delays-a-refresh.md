# When one link between two nodes is down, a job in stages can go over 10 s without a refresh

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the eighth auditor; the fourth had seen such a wait
- **Tests:** `crates/sim/tests/stories/stages.rs::one_link_that_is_down_does_not_hold_up_a_refresh_for_ten_seconds`

**How it showed.** In [the eighth audit](../audit/runs.md), on busy cores, a union in stages waited 11.1 s. The link between
two nodes, neither of them its coordinator, was cut 2.4 s after its last answer. Each found the other silent 2.0 s later, but
the job's work was moved only after 5.2 s, and redoing it took 3.5 s. The fourth audit saw 12.5 s with the same fault and
query. No answer was wrong. In the simulator, one cut link gives a gap of 10.9 to 11.5 s in each of ten runs. If one of the
two nodes dies at that moment instead, the gap is 8.0 to 8.8 s.

**Cause.** By reading, a reducer counts as unreachable only once its sends or pulls have failed for 4 s
(`Timeouts::unreachable`). That is all the time that the refresh timer leaves for a fault, so none remains for the recovery.

**Tried.** Counting a pull's first silence toward the 4 s, which left the gap at 11.1 s. A shorter wait would need measuring under load, since it risks needless moves.

**Fix.** The reducers of a job in stages watch each other, if they are on at most 16 nodes. Once two find each other dead, while the coordinator hears both, one of them
loses its tasks. That takes 2 s from the fault, whether or not a pull is under way.

**Cost.** Pings between those nodes when they are quiet. A job with more reducers still waits for its pulls to fail for 4 s.
