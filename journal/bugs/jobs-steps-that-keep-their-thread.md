# Five kinds of step can keep a thread past 250 ms, and a cancel past a second

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** none yet

**How it showed.** [The limits](../../docs/limits.md) admit it.

**Cause.** They have no point at which to yield. (By reading.)

**Tried.** Nothing yet.
