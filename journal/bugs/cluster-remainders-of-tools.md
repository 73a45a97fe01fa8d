# `cluster up` forgets earlier options, a client can be stranded by a quick change of nodes, and a table and a stream can get one name

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the code
- **Tests:** none yet

**How it showed.** By reading: see [what is only suspected](unconfirmed.md).

**Cause.** Not traced.

**Tried.** Nothing yet.
