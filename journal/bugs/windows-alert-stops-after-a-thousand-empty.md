# An alert over a load stops after 1,000 empty windows

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_alert_reach.py::test_an_alert_over_a_load_publishes_all_that_the_watermark_has_passed`

**How it showed.** Over a gap of 2,000 minutes, 1,060 of 2,119 windows were published, and the job was `running` and silent.

**Cause.** A cut leaves further windows to the next, and a cut is made only for new chunks.

**Fix.** The coordinator keeps the cut's partial results, and emits the next thousand windows as soon as the last are published.
A stream that halts meanwhile still ends the job, with its error.

**Cost.** No new chunk is committed until the silence is worked off.
