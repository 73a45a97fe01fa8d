# One far too early timestamp late in a topic's history holds every earlier window open

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the code
- **Tests:** none yet

**How it showed.** By reading: see [the decision](../107-what-a-stream-must-remember.md).

**Cause.** The watermark of a history waits for the least timestamp that is still to come. (By reading.)

**Tried.** Nothing yet.
