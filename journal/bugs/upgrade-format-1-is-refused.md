# A cluster that `03708d3` wrote, in format 1, is refused, so its tables, streams, tokens and jobs do not carry over

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `96875c7`
- **Found by:** a review of the releases
- **Tests:** none yet

**How it showed.** A node [reads formats 4 to 7](../../docs/upgrading.md#stored-formats), and does not start on any other. It changes nothing, so `03708d3` still runs the cluster.

**Cause.** Formats 2 to 4 changed the records' layouts before records [named their format](../../crates/model/src/stored.rs), and kept no reader of the earlier ones.

**Tried.** Nothing yet. What remains is all of it: a fixture that `03708d3` wrote, as `tests/faults/stopped_cluster.py` makes them; readers of its tokens, tables, streams
(definitions, decisions, logs and files), jobs and published windows; and a migration that is safe to repeat.
