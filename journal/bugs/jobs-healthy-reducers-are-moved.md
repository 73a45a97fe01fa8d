# On 400 machines, heavy jobs wait up to 40 s for a refresh with no fault

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** runs on 400 machines
- **Tests:** none yet

**How it showed.** See [the run](../402-the-last-run-on-400-machines.md).

**Cause.** In part, healthy reducers are moved as slow. The rest is not traced.

**Tried.** Nothing yet.
