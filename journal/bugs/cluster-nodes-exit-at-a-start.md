# A node exits if it cannot start a thread, or starts without its store or while a stream is purged

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** an audit
- **Tests:** none yet

**How it showed.** The first was [seen in an audit](../audit/runs.md). The others are documented, or by reading.

**Cause.** Those failures are not retried. (By reading.)

**Tried.** Nothing yet.
