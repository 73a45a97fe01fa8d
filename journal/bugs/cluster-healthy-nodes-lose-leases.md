# Healthy nodes can lose their leases or jobs on a stalled disk, on starved cores, or as a partition heals

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** fault runs
- **Tests:** none yet

**How it showed.** Each was seen once: see [what is only suspected](unconfirmed.md).

**Cause.** Not traced.

**Tried.** Nothing yet.
