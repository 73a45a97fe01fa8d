# An Avro time that is out of range is stored as an error message

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/external/test_topic_specs.py::test_an_avro_time_is_never_stored_as_an_error_message`

**How it showed.** A `VARCHAR` column held "ERROR: Cast error".

**Cause.** Arrow's JSON encoder writes its error as the value.

**Fix.** Such a date, time or timestamp is written as its number and unit, as text, at any depth. The same records are accepted as before, so decided chunks replay.

**Cost.** One comparison for each time, not timed.
