# A coordinator whose node is slow, but not dead, holds refreshes for 10 to 21 s

- **Status:** fixed
- **Class:** 5
- **Reported as:** batch 10
- **Found by:** the author of the `batch` report on `96875c7`
- **Tests:** `tests/faults/test_waits_around_faults.py::test_a_join_is_refreshed_in_time_while_its_coordinator_is_slow`

**How it showed.** With its coordinator running for 50 ms in each second, a join was refreshed up to 16.7 s apart.

**Cause.** A starved node discounted its own few ticks for being late, and so took 13 s to find itself starved. It then
moved its reducers, but stayed the coordinator.

**Fix.** A node's own ticks count in full, and late timers among punctual nodes count as further evidence.
A starved coordinator whose answer is late hands the job over, unless its
state would take longer to rebuild.

**Cost.** None.

**Attacked.** Its test was run once more on a machine at four times its cores, and held. One earlier wait of 12.1 s was
not reproduced.
