# A `TUMBLE` or `HOP` in a `WITH` query that nothing reads gives a continuous query the wrong windows, or the wrong stream

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/streams/test_window_calls.py::test_a_with_query_that_nothing_reads_does_not_choose_the_windows`

**How it showed.** `WITH a AS (SELECT count(*) FROM TUMBLE(s, ts, INTERVAL '1 second')), b AS (SELECT * FROM TUMBLE(s, ts, INTERVAL '1 hour'))
SELECT * FROM a` published counts of whole hours. With another stream in `b`, it counted that stream's records, and nothing in its windows showed it.

**Cause.** Every call is replaced by the same table, and `pre_visit_table_factor` in `syntax.rs` keeps the arguments of the last one in the text.
A second reading of the windows is refused only if it is in the plan, and a `WITH` query that nothing reads is not.

**Fix.** A query whose calls of `TUMBLE` or `HOP` differ is refused, even if nothing reads one of them.

**Cost.** None.

**Attacked.** A tester read the change and reran its test. Calls are compared by stream, time column, size and slide, and no way past that was found.
