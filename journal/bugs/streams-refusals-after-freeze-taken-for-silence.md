# The 30 s of refusals after a long freeze make the rest of a load of old records late

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of the core
- **Tests:** `tests/streams/test_held_up_senders.py::test_the_refusals_after_a_long_freeze_are_not_silence`

**How it showed.** A lone node was frozen for 245 s in the midst of 40 ordered batches, which were sent again as the guide says. 200 of 400 records were late.

**Cause.** [After a long freeze](streams-long-freeze-doubles-a-batch.md), a node refuses batches with keys for 30 s. The wait for `--idle` began again
at the thaw, and ran out during those refusals.

**Fix.** Each such refusal sends the stream [a notice](streams-slow-upload-taken-for-silence.md), which ends its silence.

**Cost.** While a sender is being refused, silence closes no window. One that waits longer than `--idle` between tries is still silent.

**Attacked.** A tester read the change and reran its test, but not the real freeze of 245 s. Nothing was found.
