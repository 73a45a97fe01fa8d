# A job with a large result fails if the shared store stays full for 20 s

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/faults/test_full_store.py::test_a_large_result_waits_until_the_store_has_room_again`

**How it showed.** In [the fourth audit](../audit/runs.md), the store was full for 38 s, and one query failed with "No
space left on device". A temporary fault should fail no job, and all should resume once there is room.

**Cause.** A full store counts as a refusal and not as [an outage](jobs-store-outage-fails-jobs.md), so the write is given
up after 20 s, or 45 s in an object store. That is deliberate, and 96875c7 documents it too.

**Tried.** Nothing. Another promise is that a job that cannot succeed fails after bounded retries, and a job cannot tell
whether a full store will have room again. A longer bound would hold a finished job's state for longer, and only move the limit.

**Cost.** None yet.
