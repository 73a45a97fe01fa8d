# During a rolling upgrade, a continuous query that only the new build can run is handed to the old one, which ends it

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** none yet

**How it showed.** On a cluster of `090a2f66` with one new node, a query with `geomean` was accepted, and failed seconds later.

**Cause.** A continuous job goes to whichever build has more nodes, and a failure to load there ends it. (By reading.)

**Tried.** Nothing yet.
