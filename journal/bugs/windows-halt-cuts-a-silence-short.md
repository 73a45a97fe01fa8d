# An alert on a stream that has stopped ends before it has published a long silence

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/external/test_topic_starts.py::test_an_alert_publishes_a_long_silence_before_it_ends_with_its_stream`

**How it showed.** It is what [the last fix](windows-alert-stops-after-a-thousand-empty.md) left. The job failed with the stream's error, and had published none of its 5,059 closed windows.

**Cause.** The search for the next frontier runs beside the emitting, and its failure ended the job at once.

**Fix.** That failure waits until the last cut's windows are published. It waits only 10 s for the reducers, whose records may be gone.

**Cost.** The error comes after the silence is worked off.
