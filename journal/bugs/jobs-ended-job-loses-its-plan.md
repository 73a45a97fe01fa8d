# If the store loses a table's index, an ended job's `started` silently lacks the plan of its receipt

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the seventh auditor
- **Tests:** `tests/api/test_stored_answers.py::test_an_ended_jobs_receipt_outlives_the_index_of_its_table`, `tests/api/test_stored_answers.py::test_a_plan_that_is_lost_with_its_copy_is_said_to_be`, `tests/api/test_stored_answers.py::test_the_copy_of_a_plan_is_deleted_with_its_job`

**How it showed.** In [the seventh audit](../audit/runs.md), one job had a `plan` while it ran, and none when it was read
again 100 s later. Its answer was the same, and right.

**Cause.** The plan was built from the index at each reading, and `started_event` left it out if that was lost.

**Fix.** A submit that asks for receipts stores a copy of their plan in `receipts/JOB`, which is read if an index is lost,
and is deleted with the job. No job fails for want of the copy, so there is none if the store was away or full at the
submit, or the user's quota was used up. If neither is there, `started` has a warning that says so.

**Cost.** Only for jobs with receipts: the plan is built once more, the job starts up to 1 s later, and the copy counts
towards `--kept-answers`. Collecting any job takes one more listing.

**Attacked.** By running, on etcd with two nodes: 13 queries of Parquet, CSV, gzip, a sampled table, a union and a join had the
same plan through both nodes, before and after every index was deleted, and none had a false warning. A store that refused the
copy failed no job. With S3 stalled, a warm query with receipts was exact after 1 to 1.6 s. By reading: a job also has no copy
if its submit failed after its plan was stored, and copies can use up the quota that a user's large answers need.
