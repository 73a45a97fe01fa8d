# A small node that takes in records at full speed goes over its memory budget

- **Status:** fixed
- **Class:** 5
- **Reported as:** windows 6
- **Found by:** the author of the `windows` report on `96875c7`
- **Tests:** `tests/streams/test_ingest_memory.py::test_a_node_stays_within_its_memory_however_many_records_it_has_taken`

**How it showed.** A node of 128 MiB, with no query, held over 160 MiB after 75 to 85 million records. Four nodes of 256
MiB grew by 2.1 bytes for each record, for 70 minutes.

**Cause.** The caches of indexes and of Parquet footers had bounds meant for large nodes, and a stream makes new ones for
ever. All of a stream's partitions merged files of 32 MiB at the same moment. With those mended, the peak was still 268 MiB
at 135 million records. A heap profile then showed the job that merges the sample's segments, whose files grew with the
table up to 16 MiB, and took three times that to write. And the heap was only half of the resident size: mimalloc's
half-empty pages for 50 threads took 45 MiB, and the program's code and constants as much again.

**Fix.** The caches are shares of `--memory`, merges wait for room, and a small node writes smaller files, for its streams
and its samples. A node of under 256 MiB takes blocks of over 256 bytes from one heap of the C library's, and trims it near
the budget. One of under 512 MiB releases the pages of its constants along with those of its code. Tuning mimalloc's own
options gained nothing, and the C library alone was a tenth slower.

**Cost.** A node of under 8 GiB caches fewer indexes, and one of under 1 GiB writes more files. The threads of a node of
under 256 MiB share a lock for their larger allocations. A table's index still grows, by a line for each block. The
70-minute run has not been repeated.

**Attacked.** By reading, the allocator is sound. The switch happens once, before any thread starts. A block from the C
library is always over the threshold, since a shrink below it moves the block, and an older large one is found in mimalloc's
page map. Both allocators are given the caller's alignment. Large groupings on a node of 128 MiB give the same answers.
