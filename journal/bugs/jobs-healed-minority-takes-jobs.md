# Nodes that were cut off together depose healthy coordinators when the partition heals

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** [the twentieth auditor](../audit/runs.md#20-the-build-of-e303c87b)
- **Tests:** `crates/protocol/src/health/witnesses.rs::nodes_that_were_cut_off_together_give_the_suspect_time_after_the_healing`

**How it showed.** Four times, two nodes of five were cut off together. Each time, jobs were taken over for silence as the partition healed:
21 in all. One program so lost a rebuild that had run for 15 s, and had no refresh for 36.8 s. No answer was wrong. The simulator did the same
in 2 of 40 runs with two of five nodes isolated for 8 s.

**Cause.** A takeover needed replies from most witnesses, of which one had to agree. The other cut-off node had agreed long before. So the first
reply after the healing completed the majority, even if it said that the coordinator was alive.

**Fix.** A node that most witnesses have stopped answering asks them ten more times before it trusts the silence. The audit was not run again on it.

**Cost.** A coordinator that really died during such a partition is replaced about 2 s later.
