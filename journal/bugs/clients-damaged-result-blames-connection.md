# A damaged large result is retried for minutes and then blamed on the connection, and a damaged index takes a minute to be named

- **Status:** fixed
- **Class:** 5
- **Reported as:** tables, seen once
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/faults/test_damaged_results.py::test_a_damaged_large_result_is_named_until_it_is_restored`, `tests/faults/test_damaged_results.py::test_a_damaged_index_is_named_and_adding_the_table_again_mends_it`

**How it showed.** With one bit flipped in a stored result, `watch` retried for 151 s and ended with "the connection closed".

**Cause.** A failed checksum counted as transient. And a node that meets it in the midst of a reply can only cut the reply short,
which a client cannot tell from a lost node.

**Fix.** Damage that a second read confirms is a permanent failure, for a result and for a table's index. A node that meets
damage in mid-reply leaves an empty object, `results/JOB/damaged`. Any node that finds it reads the whole result before it replies, and
so gives either an error that names the result, or the rows if they are sound after all.

**Attacked.** By running, with Python and with `watch --format csv`: a flipped bit, a result cut to 70%, one cut to
nothing, and one deleted. Each was named within a second, and no row was given.

**Cost.** One more request to the store for each download of a large result. One that has once been found damaged is read twice each time.
