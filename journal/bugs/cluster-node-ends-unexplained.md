# A node ended by itself once, 13 s after its start

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a fault run
- **Tests:** none yet

**How it showed.** It was during `slow_node`, with seed 1799441923. No log says why: see [the run](../530-five-nodes-on-two-cores.md).

**Cause.** Not traced.

**Tried.** Nothing yet.
