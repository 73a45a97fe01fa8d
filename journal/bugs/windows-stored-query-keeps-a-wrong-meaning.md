# A running continuous query keeps an earlier release's wrong meaning, and its status does not say so

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** none yet

**How it showed.** [The guide to SQL](../../docs/sql.md#stored-queries) admits it.

**Cause.** A stored query is planned in [its own edition](../104-editions-of-sql.md). (By reading.)

**Tried.** Nothing yet.
