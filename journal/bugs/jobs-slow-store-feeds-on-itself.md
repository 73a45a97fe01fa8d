# A failed read of a slow store moved its node's reducers, which loaded the store more

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a run on 400 machines
- **Tests:** `crates/protocol/src/coordinator/failures.rs::a_read_that_meets_an_outage_moves_its_nodes_maps_and_not_its_reducers`

**How it showed.** [A sample's build](../502-openings-on-400-machines-again.md) mapped three times its table again, and failed.

**Cause.** A map's failure counted against its whole node.

**Fix.** A map task that fails of an outage excludes its node only from mapping. The node loses its reducers if one of them fails too,
if it straggles, or if it is lost. The fix has not been run against a slow store on many machines.
