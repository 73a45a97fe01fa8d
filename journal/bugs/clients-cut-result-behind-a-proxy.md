# Behind a proxy that speaks HTTP/1.0, Python takes the first rows of a large answer for all of it if the node stops

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/api/test_result.py::test_python_takes_no_cut_result_for_a_whole_one`

**How it showed.** Python read an answer of 2,000,000 rows through nginx 1.22 with `proxy_buffering off`, and the node was drained or
killed meanwhile. In eight tries of eight the answer was `exact`, with no error or warning, and had 87,886 to 178,631 rows. With
`proxy_http_version 1.1`, or with no fault, it had them all. With every setting of the proxy at its default, `db.watch` of an ended
job was cut in the same way, four times of four.

**Cause.** Unless it is told otherwise, that proxy asks in HTTP/1.0, where a body ends when its connection does. So it cannot tell
that the node broke off, and ends its own reply properly. Arrow's reader takes a stream that stops between two batches for a whole
one. `fetch_result` looks for no end-of-stream marker, and nothing compares the rows with `row_count`.

**Fix.** Python takes a result only if it has as many rows as the answer's event says, and otherwise asks another node.
A first form looked for Arrow's end mark, which [data can imitate](clients-cut-result-ends-like-a-whole-one.md).

**Cost.** None.

**Attacked.** A tester reran the test, and killed or drained a node in about 100 downloads through a relay that asks in HTTP/1.0. Python got every row,
unless [the last values before the cut looked like the mark](clients-cut-result-ends-like-a-whole-one.md).
