# Python takes a cut result for a whole one if its last values look like the end of the stream

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-cut-result-behind-a-proxy.md)
- **Tests:** `tests/api/test_result.py::test_python_takes_no_last_value_of_a_cut_result_for_the_end_of_the_stream`

**How it showed.** Python read 3,000,000 rows through a relay that asks in HTTP/1.0, and the node was killed meanwhile. The last column
was an `INTEGER` of -1 and 0. In 2 of 40 tries the answer was `exact`, and had 227,631 rows. With values of 1 and 2, all 40 had every row.

**Cause.** `fetch_result` looks only at the last eight bytes, and a batch can end in the same ones: with the integers -1 and 0, with -1
and padding, or with a `BIGINT` of 4294967295. Nothing compares the rows with `row_count`.

**Fix.** Python counts the stream's rows, and asks again unless they are as many as the answer's event says.

**Cost.** The batches' headers are read twice.

**Attacked.** A tester ran the test, and read 14 results of up to 400,000 rows through Python, with offsets, joins, `unnest` and set operations. Each
had as many rows as in DuckDB, and none was refused as cut. No node was killed.
