# A node that is stopped for most of each second is found starved only after 5 s, so a refresh can take over 10 s

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the sixth auditor
- **Tests:** `crates/protocol/src/health/tests.rs::a_node_that_runs_for_a_twentieth_of_each_second_is_found_starved_in_the_time_left_for_a_fault`

**How it showed.** In [the sixth audit](../audit/runs.md) a job's coordinator ran for 50 ms of each second, and a refresh
took 11.3 s. The node found itself starved after 5.0 s, and its first peer did after 5.5 s. The test, which drives five
detectors with the same fault, gives 5.0 s and 5.4 to 5.5 s. The refresh timer leaves 4 s for a fault.

**Cause.** The node's slowdown takes 2 s to pass the threshold, and must then stay there for 700 ms of counted time. The
node gets one tick a second, which counts for at most 300 ms, so it needs 3 s more. Its peers divide their ticks by its
stretch of 5, so they need 3.5 s more.

**Tried.** Peers that ignore the suspect's stretch find it in 2.6 to 2.7 s. But they then also find a node starved that
has paused only once, since they keep the vitals that it sent on waking until a ping that the same stretch puts off:
`a_peer_that_paused_once_is_not_found_starved` fails. That would bring false moves back, so it was not kept. Nor does it
help a starved coordinator, which acts on its own verdict. Counting separate late reports might tell the two cases apart,
but needs measuring under real load, since the simulator's slow nodes tick on time.

**Fix.** After one pause a node's stretch falls within 0.9 s. So a slow node that says afresh, that much later, that it is as late as before has stood still twice.
That time then counts in full, for itself and for its peers, provided that most nodes are on time. `a_peer_whose_lateness_is_fading_is_not_found_starved_any_sooner` checks the other case.

**Cost.** A node that pauses for a second, twice in a row, may lose its reducers.

Otherwise a node's own slowdown must now last 0.9 s, not 0.7. In one run of `nothing_moves_while_every_node_is_slow`, a coordinator whose peers had finished mapping
found itself starved before their next pings had been answered. The same wait for peers' slowdowns brought back
[a heavy reducer's 18 s](../220-how-long-clients-have-waited.md), which so depends on a few tenths of a second.
