# A reader that resumes a job by its id in capitals gets 409

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](windows-numbers-repeat-after-recovery.md)
- **Tests:** `tests/streams/test_window_names.py::test_an_id_in_capitals_is_not_taken_for_a_name`

**How it showed.** For a job that is not continuous, `GET /v1/jobs/ID/events?after=1` got "has had only 0 windows". It worked before that fix.

**Cause.** An id is read in either case, but whatever differs from its lower-case form is then taken for a name.

**Fix.** A reader resumes by name only if it gave the job's name.

**Cost.** None.

**Attacked.** A tester reran the test, and resumed a job and a continuous query by id and by name, in several cases of letters. Every id was
taken for an id, and every name for a name.
