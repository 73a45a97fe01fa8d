# A restore of both stores behind a trim is not refused for a newer stream, an existing topic, or a log that is silent for 5 s

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** none yet

**How it showed.** [The recovery guide](../../docs/recovery.md) admits it.

**Cause.** The check at the start needs a witness in the stream's own log: see [the decision](../112-witnesses-of-a-restore.md). (By
reading.)

**Tried.** Nothing yet.
