# While the store is away, one job that writes to it stops every other query

- **Status:** fixed
- **Class:** 3
- **Reported as:** protocol 3, batch 3
- **Found by:** the authors of the `protocol` and `batch` reports on `96875c7`
- **Tests:** `tests/faults/test_store_outages.py::test_a_warm_query_is_answered_while_another_job_waits_for_the_store`, `tests/faults/test_store_outages.py::test_a_job_that_waits_for_the_store_holds_up_no_other`

**How it showed.** With S3 refusing or stalling, a large result, an `--output` or a sample's build kept a query of 0.1 s
on a local table from any answer for 40 s.

**Cause.** Tasks waited for the store on compute threads. Writes never yielded, and a read that was preempted still held
a thread for each permit.

**Fix.** A task or a stage that has waited for 50 ms gives up its thread or its permit, however full the heap is, and
hears of a cancel (`crates/compute/src/budget/waiting.rs`). That covers result spills, uploads, samples' files,
programs' logs, tables' reads, and a continuous query's reads of etcd and Kafka. A job with as many waiting items as the
node has threads starts no more. A system call that hangs on a mounted folder still holds its thread.

**Cost.** A wait of over 50 ms starts a new thread.

**Attacked.** By running: with S3 stalled under six large sorts and three joins with outputs, on four threads in all, a warm
query was exact in under a second. All nine finished once the store was back.
