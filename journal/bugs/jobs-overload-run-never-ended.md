# At four times the capacity, one run had not ended after 14 minutes

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a benchmark
- **Tests:** none yet

**How it showed.** It was [one run of two](../470-one-build-on-a-quiet-machine.md).

**Cause.** Not traced. It may be [the deadlock of a cold rush](hangs-cold-rush-fills-the-blocking-pool.md).

**Tried.** Nothing yet.
