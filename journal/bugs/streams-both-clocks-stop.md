# A node whose clocks both stop can acknowledge a batch for a stream that was dropped and made again

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the code
- **Tests:** none yet

**How it showed.** By reading. It is what [an earlier fix](streams-lease-across-suspend.md) left.

**Cause.** The lease on a stream's definition is measured by the node's own clocks. (By reading.)

**Tried.** Nothing yet.
