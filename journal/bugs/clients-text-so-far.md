# The terminal shows an estimate's maximum of text or time as if it were final

- **Status:** fixed
- **Class:** 5
- **Reported as:** clients 17
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/api/test_terminal.py::test_the_terminal_marks_a_maximum_of_text_or_time_as_so_far`

**How it showed.** `max(timestamp)` was bare beside `9.999 so far`.

**Cause.** Only numbers were marked.

**Fix.** Text is marked too.

**Attacked.** By reading only: dates, booleans, lists and structs all reach the terminal as text, and are marked. A NULL
that may yet become a value is bare, in Python too, under the heading ESTIMATE and a note that names its column.

**Cost.** None.
