# An old copy of the `--store` folder takes a stream's records if it is mounted under a running cluster while two heartbeats are under way

- **Status:** open
- **Class:** 1
- **Reported as:** new
- **Tests:** `tests/faults/test_stream_stores.py::test_an_old_copy_of_the_store_that_is_mounted_under_a_running_node_takes_no_record`

**How it showed.** A model of the heartbeats found it. The test puts the two markers in the copy by hand, and the table
is then committed to the copy. Those files are missing once the real store is back.

**Cause.** [A store passes if it has two markers later than the last one seen](streams-heartbeat-lands-in-old-store.md).
Publishing a window also writes a marker, so two counts can be raised before either marker is written. A copy that is
mounted at that moment gets both. By reading, a copy that is both mounted and taken away again during the write of one
file is not noticed either.

**Tried.** [The first fix](streams-heartbeat-lands-in-old-store.md) covers one heartbeat. Three more were weighed, by
reading, and not built. A lock around the heartbeat covers one node, but not two that share the folder. Demanding the very
marker that was last seen would refuse some real stores, since overlapping heartbeats have been free to delete it. A
handle on the folder that was checked would cover every case, but the library for stores does not offer one. Stop the
nodes before mounting anything at `--store`: a start is checked.
