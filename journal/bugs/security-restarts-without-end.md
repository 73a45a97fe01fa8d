# Each new spelling of a runaway query makes the nodes that it reaches restart again

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 6, security 16
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_runaway_threads.py::test_another_spelling_of_a_runaway_query_restarts_no_node`, `tests/faults/test_runaway_threads.py::test_a_runaway_query_bars_its_functions_only_for_its_user_however_they_are_spelled`, `tests/faults/test_runaway_threads.py::test_three_runaway_queries_bar_all_costly_functions_but_no_plain_query`

**How it showed.** A query whose step cannot be stopped is refused for an hour, but the same query with one more condition
is not, and costs another restart. If every block has such a step, every node restarts. No answer is lost or wrong, and
others' jobs go on afterwards, but late.

**Cause.** The quarantine is keyed by the user and the statement's text, and a step cannot be stopped inside the process.

**Fix.** When a statement costs a node its process, by a restart or a crash, its user may not call that statement's scalar
functions for an hour, under any alias. Commonplace ones such as `length` and `date_trunc` are exempt, since a token may be
shared. Such statements are also counted: after three in an hour, that user may call only the commonplace functions, and
their batch queries that call others fail on any node that has yet to load them.

**Cost.** An innocent query of the same user's that calls such a function may be refused for an hour. A restart for memory
begins 0.7 s later, once the halts are stored. One statement can still restart every node that it has reached by then, and a
determined user gets three statements an hour. The metadata store has two new kinds of halt.

**Attacked.** At first three such statements barred every query of the user's, which locked out the administrator and all who
share a token, and a comment before a bracket hid a call. Both are mended. An ordinary shortage of memory and a kill store no
such halt. A runaway of only operators and commonplace functions would be barred by its text alone; tries with `||` gave none.
