# Windows and acknowledgements can be 6 to 28 s late after a sequencer's stall or a broker's loss

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** audits
- **Tests:** none yet

**How it showed.** See [what is only suspected](unconfirmed.md).

**Cause.** Mostly not traced.

**Tried.** Nothing yet.
