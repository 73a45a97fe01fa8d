# A temporary fault of the store fails a job

- **Status:** fixed
- **Class:** 5
- **Reported as:** protocol 7, batch 11
- **Found by:** the authors of the `protocol` and `batch` reports on `96875c7`
- **Tests:** `tests/faults/test_store_outages.py::test_a_temporary_fault_of_the_store_fails_no_job`, `tests/faults/test_store_outages.py::test_a_job_outlives_a_shared_folder_that_takes_no_result_for_a_while`, `tests/faults/test_store_outages.py::test_a_join_outlives_a_long_outage_of_the_store`

**How it showed.** A store that took no writes for a minute, or was away for six, failed jobs with large results,
outputs or joins.

**Cause.** The coordinator waited only while an object store answered nothing at all, and each task's wait of 45 s
counted as one of the job's eight tries.

**Fix.** A failed write or listing, and a failed read from a store that answers no probe, is an *outage*
(`Failure::of_store`), unless it shows that the store is full or denies access. An outage is retried without limit, and
is not counted. A cancel ends the wait.

**Cost.** A job whose store fails in a way that is not recognised as lasting now waits, until it is cancelled.

**Attacked.** By reading only: five more refusals that no wait can mend, such as a name that is too long or a 405, would have
been retried for ever, and now fail the job. A read-only file system still counts as an outage.
