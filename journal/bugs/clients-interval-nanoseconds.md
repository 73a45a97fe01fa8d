# A small answer loses an interval's nanoseconds

- **Status:** fixed
- **Class:** 2
- **Reported as:** clients 21
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/api/test_python_values.py::test_a_small_answer_keeps_the_nanoseconds_of_an_interval`

**How it showed.** 1,500 ns came back as 1,000.

**Cause.** The JSON writer cast every duration to microseconds.

**Fix.** It writes nine digits where there are any. Python gives a large answer the same type as a small one.

**Cost.** None.

**Attacked.** Negative, very long and nested durations were the same in small answers, large ones and pandas. Polars
refuses those that have nanoseconds.
