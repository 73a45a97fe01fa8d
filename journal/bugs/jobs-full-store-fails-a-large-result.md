# A job with a large result fails if the shared store stays full for 20 s

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** the fourth auditor
- **Tests:** `tests/faults/test_full_store.py::test_a_large_result_waits_until_the_store_has_room_again`

**How it showed.** In [the fourth audit](../audit/runs.md), the store was full for 38 s, and one query failed with "No
space left on device". A temporary fault should fail no job, and all should resume once there is room.

**Cause.** A full store counts as a refusal and not as [an outage](jobs-store-outage-fails-jobs.md), so the write is given
up after 20 s, or 45 s in an object store. That is deliberate, and 96875c7 documents it too.

**Tried.** No change was made, because two promises ask opposite things of the same steps. This entry's test fills the store,
submits a job, and demands that it still waits after 90 s. The fault test (`Run.ask_with_full_disks`) fills the store, submits
a job, and demands that it fails with the cause within 120 s, since "a job that cannot succeed fails after bounded retries".
A job cannot tell the two apart, and a bound between them would only move the limit. To wait without limit is a small change
(take the signs of a full store out of `REFUSALS`), but alone it makes a worse bug: a result that is larger than the store
would keep it full for ever, and with it every other large result, checkpoint and stream. A fix must give up that part of the
second promise, tell the client why it waits, and still fail a job whose own spilled rows are what fills the store.

**Cost.** None yet.

**Looked at again.** The hope was to wait only for a result that is whole in the coordinator's memory, which cannot fill the store,
and to go on failing one that spills. But the fault test's job is of the first kind too: it has about one group in 2,000, and
needs the store only because that test sets `--inline-results` to 4 KiB. Both jobs fail in the same call, `save_result`. Keeping a
refused result in the metadata store does not help either, since `ends_as_it_should` rejects a job that succeeds there.
