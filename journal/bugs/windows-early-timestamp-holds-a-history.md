# One far too early timestamp late in a topic's history holds every earlier window open

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the code
- **Tests:** none yet

**How it showed.** By reading: see [the decision](../107-what-a-stream-must-remember.md).

**Cause.** The watermark of a history waits for the least timestamp that is still to come. (By reading.)

**Tried.** No code. Two histories have the same bytes: one in which a single clock was slow, and one in which all the others were fast. In the second, a watermark
that passes the early timestamp makes a record late that was acknowledged in time. So no rule on the survey can close those windows sooner and keep that promise.
They do close once the message has been read. What is left to try is to bound the memory of many open windows.
