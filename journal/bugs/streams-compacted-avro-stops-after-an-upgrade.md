# A healthy stream on a compacted Avro topic stops after the upgrade

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of [the fix](streams-compacted-topic-regrows.md)
- **Tests:** `crates/storage/src/streams/tests/earlier_avro.rs`

**How it showed.** `6bb287f8` read 100 messages with an enum of 250 symbols, and the broker compacted them to three. The new build stopped the stream at its
start. `6bb287f8` goes on, and so does the new build if the field is text.

**Cause.** The last chunk is replayed by its own rules, which [reject such a message if it has few neighbours](streams-avro-enum-is-too-long.md). The rejections
were taken for messages that the chunk never had.

**Fix.** A difference in an Avro chunk from before format 6 shows nothing, so a compacted topic excuses it, as it did in that release.

**Cost.** A rewrite of such a partition goes unnoticed until the new build has read one message of it.
