# After a cluster is moved, a lookup by id skips no blocks, and has its table's sample built again

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of a fix
- **Tests:** none yet

**How it showed.** By reading. It is what [the fix for samples' files](tables-sample-is-lost-in-a-move.md) left.

**Cause.** `ListFile.location` is an absolute path, and a list that cannot be read marks its segment as damaged.

**Tried.** Nothing yet.
