# A query with fatal code kills every node that runs it, and a Rust program that hangs keeps its thread

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** none yet

**How it showed.** [The limits](../../docs/limits.md) admit it.

**Cause.** Such code runs in the node's own process. (By reading.)

**Tried.** Nothing yet.
