# The page shows an open window's count as if it were final

- **Status:** fixed
- **Class:** 2
- **Reported as:** clients 12
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/api/test_web_answers.py::test_the_page_marks_every_number_of_an_open_window_as_so_far`, `tests/api/test_web_answers.py::test_the_page_marks_the_aggregates_of_an_open_window_whatever_their_types`

**How it showed.** The count had no "so far".

**Cause.** The page guessed the keys from the columns' types.

**Fix.** `started` names a continuous query's `keys`, and every other column is marked.

**Attacked.** By running: swapped aliases, an aggregate that becomes a key, a key added to a count, `rank`, `DISTINCT`,
`ROLLUP`, a subquery, and a count named `key`. Every value that could change was marked.

**Cost.** A new field of the event.
