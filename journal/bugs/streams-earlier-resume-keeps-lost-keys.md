# For an hour after an earlier release resumed a stream, a lost batch that is sent again gets 200 and is not stored

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `crates/protocol/src/sequencer/tests/keys.rs::a_resend_is_refused_if_a_resumption_of_format_5_may_have_lost_its_batch`

**How it showed.** A log lost three decided batches, and `6bb287f8` resumed the stream. After an upgrade, one was sent again with its key, got 200, and reached no table.
It counted once if the upgrade came before the halt, or between the halt and the resumption. So upgrade first, or give the lost batches new keys.

**Cause.** [The fix](streams-resend-of-a-lost-batch-is-dropped.md) names the lost keys in the resumption's decision, and that release's has none.

**Fix.** That decision does not say where the table had got to, so the right answer is out of reach. A resend of any batch from before it now gets 409, and no longer 200:
look for its records in the table, and send them under a new key if they are missing. Its test is of the sequencer alone, and not of that release's data.

**Cost.** For that hour, a batch that was not lost gets 409 too. A stream that has both `--epoch` and added columns compares the digests again, and still answers 200.

**Still to do.** The fix compiles, and its tests have never been run. Close this entry once they pass.
