# A cut-over that is finer than the history's times loses the rows of one tick

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** review
- **Tests:** `tests/streams/test_continued_tables.py::test_a_stream_that_does_not_fit_is_refused_with_the_cause`

**How it showed.** By reading: with times in milliseconds and a cut-over at 30.0005 s, a row at 30.000 s was on neither side.

**Cause.** The cut-over was rounded down for the history, and not for the stream.

**Fix.** Such a cut-over is refused. Either rounding would lose rows, or count them twice, for some owner.
