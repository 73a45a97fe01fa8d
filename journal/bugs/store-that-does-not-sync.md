# A loss of power takes confirmed data on SeaweedFS with its default settings

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** none yet

**How it showed.** [The operations guide](../../docs/operations.md) admits it.

**Cause.** Those stores confirm a write before they sync it, and nodes do not ask them to. (By reading.)

**Tried.** HDFS had the same fault, and nodes now ask it to sync each block (`objects/hdfs.rs`); its power has not been cut in a test. S3's protocol has no way to ask for a sync.
