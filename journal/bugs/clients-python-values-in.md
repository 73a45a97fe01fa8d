# Python alters periods, missing values and NumPy's times on their way in

- **Status:** fixed
- **Class:** 2
- **Reported as:** clients 7
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/api/test_python_values.py::test_send_does_not_store_a_missing_value_as_text`, `tests/api/test_python_values.py::test_send_takes_a_pandas_column_of_integers_that_has_a_gap`, `tests/api/test_python_values.py::test_a_pandas_period_is_not_stored_as_its_ordinal`, `tests/api/test_python_values.py::test_send_writes_each_value_as_its_column_needs_even_with_a_token_that_may_only_send`, `tests/api/test_python_values.py::test_a_frame_keeps_its_periods_and_is_refused_if_arrow_would_narrow_it`

**How it showed.** The month 2026-01 became 672, `NaN` and `NaT` became text, and a column of integers with a gap was
rejected.

**Cause.** Values were written without regard to their column, and pandas' extension types as their storage.

**Fix.** `send` reads the stream's columns when it meets a NaN or a whole float. Periods are stored as their text. A
column that Arrow would narrow, such as a mix of dates and datetimes, is refused by name.

**Cost.** A new route, `GET /v1/streams/NAME/columns`, since an ingest token may not read a stream's status. One more
request for a call that needs it.

**Attacked.** About 40 odd frames were added, and some odd records sent. [Several lost a column or part of a
value](clients-frame-parts-lost.md).
