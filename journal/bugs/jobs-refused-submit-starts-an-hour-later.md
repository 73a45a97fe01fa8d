# A submit whose hint alone is not written gets a 503, and its job starts an hour later

- **Status:** fixed
- **Class:** 5
- **Reported as:** protocol (by reading)
- **Found by:** the author of the `protocol` report on `96875c7`
- **Tests:** `tests/faults/test_job_endings.py::test_a_submit_whose_hint_alone_is_not_written_starts_once_the_store_takes_it`

**How it showed.** The metadata store took a submit's plan, and refused its hint. Two minutes after the store was mended,
the job was still in no listing, so nobody could know that it would run and write its output.

**Cause.** Only garbage collection looked for plans without hints, after its grace of an hour.

**Fix.** After a submit that failed to store its job, the node writes the hint as soon as it can, if the plan is there. The job
then starts and is listed, like any whose 503 came after both writes. A tombstone was suggested instead, but it would refuse the
client's next try with the same key.

**Cost.** None. If the node dies too, and the client does not try again, the job is still left to garbage collection.

**Attacked.** By running, on two nodes with the embedded store: of two such submits with outputs, one was repeated with its key
through the other node. There were two jobs in all, and each wrote its output. Not on etcd.
