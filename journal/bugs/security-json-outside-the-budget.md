# A small answer with long names kills every node that is asked for it

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 1
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_large_values.py::test_sending_a_small_answer_stays_within_memory`, `tests/faults/test_large_values.py::test_a_client_does_not_carry_a_fatal_answer_to_every_node`, `tests/faults/test_large_values.py::test_a_line_that_is_far_longer_than_its_rows_comes_whole`

**How it showed.** A column with no alias, named by a list of 30,000 ids, made gigabytes of JSON from under a megabyte
of Arrow. The client failed over, and killed each node in turn.

**Cause.** An event's whole line was built at once, outside every budget, and each row and each struct repeats its
names.

**Fix.** `json::working_bytes` estimates what rows take to write. A line of over 32 MiB by that measure is written in
slices of 1 MiB as the client takes them, eight at a time on a node, and PostgreSQL's rows are converted in the same
slices. A single row of over 256 MiB fails its job. Columns' names are cut to 1 KiB.

**Cost.** A value of over about 64 MiB can be had only through `--output`. A name of over 1 KiB loses its middle. A line
that is sent in pieces may have keepalive spaces between its rows, so two readers of such a window get the same JSON but
perhaps not the same bytes.

**Attacked.** By running. Field names of 100 KB in a list or cast to text, 200 MB of control characters and 20 million floats each gave an
answer or an error, and the node peaked at its budget.
