# A stream of format 4 that is recovered before its migration is never sealed, so damage to its files goes unseen

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** none yet

**How it showed.** [The decision](../111-sealing-old-files.md) admits it.

**Cause.** The migration runs once for a cluster. (By reading.)

**Tried.** Nothing yet.
