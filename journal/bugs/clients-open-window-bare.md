# The page shows an open window's count as if it were final

- **Status:** fixed
- **Class:** 2
- **Reported as:** clients 12
- **Tests:** `tests/api/test_web_answers.py::test_the_page_marks_every_number_of_an_open_window_as_so_far`, `tests/api/test_web_answers.py::test_the_page_marks_the_aggregates_of_an_open_window_whatever_their_types`

**How it showed.** The count had no "so far".

**Cause.** The page guessed the keys from the columns' types.

**Fix.** `started` names a continuous query's `keys`, and every other column is marked.

**Cost.** A new field of the event.
