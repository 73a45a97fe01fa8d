# When one link between two nodes is down, a job in stages can go over 10 s without a refresh

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** none yet

**How it showed.** In [the eighth audit](../audit/runs.md), on busy cores, a union in stages waited 11.1 s. The link between
two nodes, neither of them its coordinator, was cut 2.4 s after its last answer. Each found the other silent 2.0 s later, but
the job's work was moved only after 5.2 s, and redoing it took 3.5 s. The fourth audit saw 12.5 s with the same fault and
query. No answer was wrong.

**Cause.** By reading, a reducer counts as unreachable only once its sends or pulls have failed for 4 s
(`Timeouts::unreachable`). That is all the time that the refresh timer leaves for a fault, so none remains for the recovery.

**Tried.** Nothing. A shorter wait would need measuring under load, since it risks needless moves. A story in the simulator
that cuts one link just before a cut is due should show the wait every time, but has not been written.

**Cost.** None.
