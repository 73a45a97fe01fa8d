# An interval or a stop can mislead for a rare span of a time key, a huge id that the survey missed, or a ranking above a join that repeats groups

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the code
- **Tests:** none yet

**How it showed.** By reading. It is what the fixes of [strata](estimates-rows-outside-their-time-stratum.md) and of [the
survey](estimates-key-at-the-surveys-stride.md) left.

**Cause.** A form gets an interval unless something objects. (By reading.)

**Tried.** Nothing yet.
