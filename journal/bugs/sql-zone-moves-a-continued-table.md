# In any time zone but UTC, the stream's half of a continued table is moved by the zone's offset

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams, and one of a first week's work
- **Tests:** `tests/streams/test_continued_values.py::test_a_time_zone_does_not_move_the_records_that_continue_a_table`, `tests/api/test_first_week.py::test_a_continued_table_has_the_same_instants_in_any_zone`, `tests/api/test_first_week.py::test_a_continued_table_has_the_right_local_days`, `tests/streams/test_continued_values.py::test_nested_times_are_not_moved_and_a_later_float_rounds_nothing`

**How it showed.** With a history of instants and a stream of `TIMESTAMP`s, the stream's rows were nine hours early in Tokyo. JDBC sets a
zone by itself.

**Cause.** The engine joined the halves with an ordinary cast, which the query's zone took for a user's cast of a local time.

**Fix.** The conversion is a stand-in until the query's zone has been applied, and only then a cast (`language/continued.rs`).

**Cost.** None.
