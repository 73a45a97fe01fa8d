# If the store loses a table's index, an ended job's `started` silently lacks the plan of its receipt

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/api/test_stored_answers.py::test_an_ended_jobs_receipt_outlives_the_index_of_its_table`

**How it showed.** In [the seventh audit](../audit/runs.md), one job had a `plan` while it ran, and none when it was read
again 100 s later. Its answer was the same, and right.

**Cause.** The plan is built from the index at each reading, and `started_event` leaves it out if that is lost.

**Tried.** Nothing yet. The plan is to store it with the job's result, or else to say in a warning that it is gone.

**Cost.** None.
