# Refreshes take 10 to 52 s around faults, on slow nodes, and with large state

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** audits
- **Tests:** none yet

**How it showed.** [The limits](../../docs/limits.md#late-answers) list the cases.

**Cause.** Recovery waits for a diagnosis, and each kind of fault has its own. (By reading.)

**Tried.** Nothing yet.
