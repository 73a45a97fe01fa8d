# For an hour after an earlier release resumed a stream, a lost batch that is sent again gets 200 and is not stored

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** none yet

**How it showed.** A log lost three decided batches, and `6bb287f8` resumed the stream. After an upgrade, one was sent again with its key, got 200, and reached no table.
It counted once if the upgrade came before the halt, or between the halt and the resumption. So upgrade first, or give the lost batches new keys.

**Cause.** [The fix](streams-resend-of-a-lost-batch-is-dropped.md) names the lost keys in the resumption's decision, and that release's has none.

**Tried.** No code. That decision does not say where the table had got to, which tells the lost batches from those that were tabled before the halt.
A test needs that release's binary, or its stored cluster and a clock that is set back.
