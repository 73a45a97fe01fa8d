# Under overload many queries are refused, fewer may end, and a repeated submit may not learn its job's id

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** benchmarks
- **Tests:** none yet

**How it showed.** At twice the capacity 18 to 38% were refused: see [the runs](../510-what-80-analysts-waited-for.md).

**Cause.** Not traced.

**Tried.** Nothing yet.
