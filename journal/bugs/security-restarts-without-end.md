# Each new spelling of a runaway query makes the nodes that it reaches restart again

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 6, security 16
- **Tests:** `tests/faults/test_runaway_threads.py::test_another_spelling_of_a_runaway_query_restarts_no_node`, `tests/faults/test_runaway_threads.py::test_a_user_loses_first_the_functions_of_a_runaway_query_and_then_every_query`

**How it showed.** A query whose step cannot be stopped is refused for an hour, but the same query with one more condition
is not, and costs another restart. If every block has such a step, every node restarts. No answer is lost or wrong, and
others' jobs go on afterwards, but late.

**Cause.** The quarantine is keyed by the user and the statement's text, and a step cannot be stopped inside the process.

**Fix.** When a statement costs a node its process, by a restart or a crash, its user may not call that statement's scalar
functions for an hour, under any alias. Commonplace ones such as `length` and `date_trunc` are exempt, since a token may be
shared. A scan of the text can be evaded, so such statements are also counted: after three in an hour, all of that user's
queries are refused, and their batch queries fail on any node that has yet to load them.

**Cost.** An innocent query of the same user's may be refused for an hour. A restart for memory begins 0.7 s later, once the
halts are stored. One statement can still restart every node that it has reached by then, and a determined user gets three
statements an hour. The metadata store has two new kinds of halt.
