# An Avro chunk of the release before replays with other values

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of [the fix](streams-avro-time-becomes-an-error-text.md)
- **Tests:** `crates/storage/src/streams/tests/earlier_avro.rs`

**How it showed.** `6bb287f8` published a window with a time that was out of range, and stopped before its table had the chunk. After the upgrade the table
had another text than the window. On a compacted topic, the same difference stopped a healthy stream.

**Cause.** The new text for such a time was written whichever rules the decision named.

**Fix.** Only chunks that are decided by the new rules get it.

**Cost.** None.
