# A loss of power takes confirmed data on SeaweedFS or HDFS with their default settings

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** none yet

**How it showed.** [The operations guide](../../docs/operations.md) admits it.

**Cause.** Those stores confirm a write before they sync it, and nodes do not ask them to. (By reading.)

**Tried.** Nothing yet.
