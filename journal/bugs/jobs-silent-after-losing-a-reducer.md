# On busy cores, a job with large state that loses its only reducer is silent for minutes

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** fault runs
- **Tests:** none yet

**How it showed.** It was silent for 114 to 253 s in [several runs](../530-five-nodes-on-two-cores.md), and then finished.

**Cause.** Not traced.

**Tried.** Nothing yet.
