# A table that is added while a stream or a query of its name is being made hides it

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of the operator's tools
- **Tests:** `tests/streams/test_window_names.py::test_of_a_table_a_stream_and_a_query_that_race_for_a_name_at_most_one_gets_it`

**How it showed.** `table add scans` began 0.3 s after `stream create scans`. Both succeeded, and `count(*) FROM scans` counted the
file, and none of the stream's records.

**Cause.** Tables, streams and queries keep their names under different keys. Each looked for a rival's key first, and wrote its
own later: for a large table, minutes later.

**Fix.** Each now writes its key and then looks. A stream's reservation and a query's claim can be revoked, and a table takes its
entry back. A node that dies between a table's write and its look can still leave both, if the rival got the name in the few
milliseconds before that write. The store has no transaction over two keys. `table drop` then mends it.

**Cost.** A few more reads of the metadata store for each `table add`, `stream create` and named submit.
