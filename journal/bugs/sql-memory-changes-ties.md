# A node with no memory for the planning sample can change tied rows, or those of a bare `LIMIT`

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** none yet

**How it showed.** [The guide to SQL](../../docs/sql.md) admits it.

**Cause.** The plan depends on that sample. (By reading.)

**Tried.** Nothing yet.
