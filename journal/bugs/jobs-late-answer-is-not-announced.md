# A client hears nothing while an answer takes over 10 s, or while cuts have no answer

- **Status:** fixed
- **Class:** 5
- **Reported as:** protocol (by reading)
- **Found by:** the author of the `protocol` report on `96875c7`
- **Tests:** `tests/faults/test_deadlines.py::test_a_client_is_told_within_10_s_that_an_answer_takes_longer`

**How it showed.** A job whose last step takes 12 s was silent between its answers.

**Cause.** Only a recovery had a `status`.

**Fix.** A job that has shown no answer for 9 s, or 19 s at its start, sends a `waiting` status.

**Cost.** None.

**Attacked.** By running: jobs whose large results waited for a stalled S3 sent `waiting` 9 s after their last estimates.
