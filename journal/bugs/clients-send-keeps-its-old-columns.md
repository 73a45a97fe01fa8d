# A `db.send` that is under way has its records rejected once a stream gains an integer column for their whole floats

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/streams/test_sending_through_an_alteration.py::test_a_whole_float_fits_an_integer_column_that_is_added_during_a_send`

**How it showed.** Records had an unknown key with values like `7.0`, as pandas gives them. Once that key became a `BIGINT` column, the rest of the call went to `NAME_rejected`.
A call that ends before the alteration, or begins after it, stores them all. The sender is told.

**Cause.** `send` reads the stream's columns once (`python/firstlight/records.py`), and writes a whole float as an integer only for those.

**Tried.** Nothing yet.
