# A log line that cannot be written kills its thread, and acknowledged records never reach the table

- **Status:** fixed
- **Class:** 3
- **Reported as:** streams 1
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_stores.py::test_a_stream_carries_on_once_a_full_disk_has_room_again`, `crates/model/src/vital.rs::a_panic_in_a_vital_task_ends_the_process`

**How it showed.** After the disk that held a node's log had been full, batches were acknowledged and never tabled, no
window came, and `/readyz` said `ok`.

**Cause.** The logger reported a failed write with `eprintln!`, which panics. Nothing noticed a panic in any task, and
the node kept its lease.

**Fix.** A line that cannot be written is dropped. A sequencer or a table writer that panics is restarted. A panic in a
worker's task fails that job. A panic in anything that lives as long as the node (its watches, ports, lease, collectors
and compute threads) ends the process. A coordinator that panics drops its claim, and the job is taken over.

**Cost.** A node now exits where it used to limp on.

**Attacked.** By running nodes whose standard error was `/dev/full`, closed, or a pipe with no reader, through an outage of the log and one of the
table's folder. Every record was tabled and every window published. No panic was injected, and a pipe that blocks was not tried.
