# An alert that is submitted again after an early halt publishes windows of the year -262143 for ever

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/external/test_topic_starts.py::test_an_alert_that_is_submitted_again_after_a_halt_has_real_windows`

**How it showed.** After a halt before its first window, the resumed query published about 1,000 false windows a second.

**Cause.** It resumed at the end of the least possible window. That is not `MIN_TIME`, so it no longer counted as preceding its stream.

**Fix.** A job that resumes another inherits whether that was still waiting for its stream. The least window always precedes the
stream, however a job came by it. Programs are planned by the same code.

**Cost.** None.
