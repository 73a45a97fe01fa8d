# Published windows and finished answers cannot be read once their stream, joined file or sample is gone

- **Status:** fixed
- **Class:** 1
- **Reported as:** streams 5, windows 1, batch 1
- **Found by:** the authors of the `streams`, `windows` and `batch` reports on `96875c7`
- **Tests:** `tests/streams/test_published_windows.py::test_published_windows_stay_readable_for_their_retention`, `tests/streams/test_joined_tables.py::test_published_windows_can_be_read_whatever_becomes_of_the_inputs`, `tests/api/test_stored_answers.py::test_a_finished_answer_outlives_the_tables_sample`

**How it showed.** After `stream drop`, a change to a joined file, or the loss of a sample's index, a reader of an ended
job got an error and none of what the job had published.

**Cause.** To learn the answer's columns, for `started` and for the table of windows, a node loaded the job's program or
planned its query again.

**Fix.** The schema is stored after the plan, in the same value, and serving an answer loads nothing. A receipt's plan
is left out if its index is lost. A job with no stored schema (a Rust program, or one whose schema is very large) still works it
out, and falls back on its stored rows.

**Cost.** A plan's record is longer by its schema, about 100 bytes a column.

**Attacked.** By running: the stream was dropped and made again with other columns, the joined table dropped, and every index, sample and
joined copy deleted. A new node then gave the same windows and tables of a join, of two programs and of a query whose windows had failed, and two finished answers.
