# Each new spelling of a runaway query makes the nodes that it reaches restart again

- **Status:** open
- **Class:** 4
- **Reported as:** security 6, security 16
- **Tests:** `tests/faults/test_runaway_threads.py::test_another_spelling_of_a_runaway_query_restarts_no_node`

**How it showed.** A query whose step cannot be stopped is refused for an hour, but the same query with one more condition
is not, and costs another restart. If every block has such a step, every node restarts. No answer is lost or wrong, and
others' jobs go on afterwards, but late.

**Cause.** The quarantine is keyed by the user and the statement's text, and a step cannot be stopped inside the process.

**Tried.** Nothing yet. Refusing all of the user's queries would lock out everybody who shares that token. The plan is to
key the quarantine by the user and the functions that the statement calls, and to let only one node drain at a time.

**Cost.** None.
