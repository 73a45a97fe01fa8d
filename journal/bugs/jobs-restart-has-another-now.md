# A job that starts again after an upgrade gets another `now()`

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** none yet

**How it showed.** `now()` was the time of the restart, so a nightly job could write another day.

**Cause.** The request was planned as a new one, without the time of its submit. (By reading.)

**Tried.** Nothing yet.
