# A new sink sends nothing for as long as others keep its topic busy

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/external/test_topic_sinks.py::test_a_sink_starts_on_a_topic_that_others_keep_busy`

**How it showed.** Beside one producer on loopback, a sink took 13 s to start. With a pause between its fetches, it had not started after a minute. No release had this.

**Cause.** [The search for a forgotten offset](sinks-forgotten-offset-repeats-a-window.md) also runs for a new sink, and ended only when a fetch came back empty.

**Fix.** It also ends where the topic ended when it began.

**Cost.** One more request for each search.
