# A continued table rounds its stream's numbers, or drops a struct's member that differs in case

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_continued_values.py::test_a_structs_members_continue_a_table_in_any_case`, `tests/streams/test_continued_values.py::test_a_history_that_cannot_hold_the_streams_values_is_refused`

**How it showed.** Under a history of `DOUBLE`, 100 ids from 2^60 became one. With `zipCode` in the history and `zipcode` in the stream, the
member was NULL.

**Cause.** The check at `table add` matched members in any case and let `DOUBLE` hold any number. The cast matched exact names. (By
reading.)

**Tried.** Nothing yet.
