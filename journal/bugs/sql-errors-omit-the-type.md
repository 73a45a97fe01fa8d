# A sum of text does not say that it is text, and `generate_series` refuses bare text as its stop

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_a_sum_of_text_says_that_it_is_text`, `tests/sql/test_everyday_values.py::test_a_sum_of_a_file_with_only_a_header_says_so`, `tests/sql/test_everyday_values.py::test_a_series_takes_bare_text_as_its_stop`

**How it showed.** One error said only what `sum()` takes. The other listed every signature.

**Cause.** The refusal leaves out the type that it was given, and text is read as a time only once DataFusion has accepted the call.

**Fix.** The refusal names the types that it was given. Text at one end of a series is read as the time at the other (`language/overloads.rs`).

**Cost.** None.
