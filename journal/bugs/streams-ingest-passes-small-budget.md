# A small node that takes in records at full speed goes over its memory budget

- **Status:** open
- **Class:** 5
- **Reported as:** windows 6
- **Tests:** `tests/streams/test_ingest_memory.py::test_a_node_stays_within_its_memory_however_many_records_it_has_taken`

**How it showed.** A node of 128 MiB, with no query, held over 160 MiB after 75 to 85 million records. Four nodes of 256
MiB grew by 2.1 bytes for each record, for 70 minutes.

**Cause.** Two were found. The caches of tables' and samples' indexes, and of Parquet footers, had bounds meant for
large nodes, and a stream makes new ones for ever. And all of a stream's partitions merged files of 32 MiB in memory at
the same moment. What is left is probably the job that extends the sample, on top of ingest's buffers.

**Tried.** Those caches are now shares of `--memory`. Merges wait for room, and a small node makes smaller files. In one
run since, anonymous memory between spikes was 92 MiB from 70 to 105 million records, but a spike took the node to 165
MiB at 110 million. The 70-minute run has not been repeated. The plan: scale the sample writer's 16 MiB buffer too, and
count streams' memory when the budget is divided.

**Cost.** A node of under 8 GiB caches fewer indexes, and one of under 1 GiB writes smaller files for its streams.

**Attacked.** On a fully optimised build, the peak passed 160 MiB at 40 million records, after 43 s, and was 237 MiB at
70 million and 268 MiB at 135 million. So the test fails by a wide margin, and the spikes grow with the table.
