# Python jobs turn decimals and NumPy numbers into strings

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 5
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/programs/test_program_values.py::test_a_python_job_does_not_turn_numbers_into_text`, `tests/programs/test_program_values.py::test_decimals_keep_their_digits_at_any_depth_and_what_json_cannot_hold_fails`

**How it showed.** The largest of 9.50, 100.25 and 20.00 was "9.50".

**Cause.** Whatever JSON lacks was sent as its `str`.

**Fix.** NumPy and Arrow scalars become Python's own. A `Decimal` travels as a JSON number that ends in `E0`, and comes
back with all its digits (`python/firstlight/pairs.py`). Dates, times and UUIDs stay text. Anything else is a
`TypeError`.

**Cost.** In an output, a decimal is now `9.50E0` and not `"9.50"`.

**Attacked.** Decimals with exponents, in object arrays and in tuple keys, 70-bit integers and NumPy's scalars kept
their values. `pd.NA` and a `timedelta` fail by name. `pd.NaT` becomes the text `NaT`. As keys, `5`, `5.0` and
`Decimal(5)` stay apart.
