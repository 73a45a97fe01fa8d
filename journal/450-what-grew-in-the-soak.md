# What grew under a million scans a second

**The problem.** [The soak](314-a-million-scans-a-second.md) stopped at its bound of disk after 687 s, with its memory still rising, although a retention held its table to one size.

**The cause** was the cache of columns, and no leak. A stream's file is merged within seconds and expires within minutes, but its columns stayed until the cache was full.
Those of its sample's segments also went to each node's disk. On a real cluster they would have pushed out other tables' columns.

| Option | Verdict |
| --- | --- |
| Cache none of a stream's columns | Every query would decode the table again. |
| Expire a stream's columns when they have been idle for a minute or two | A query that comes every five minutes would always be cold. |
| Have every node ask for each stream's current files | More load on etcd, from nodes that may hold nothing. |
| **Compare each version that a query reads with the one before, and evict the files that are gone** | No request, and it costs a pass over the list of files, in the background. |

Each column is one run of three nodes on four cores, at 150,000 scans a second, beside 60 analysts. The machine's load was 20 to 280. Sizes are MiB, over all nodes.

| | The release | With the columns evicted |
| --- | --- | --- |
| Cached columns after 5 minutes | 1,018, which is full | 225 to 341 |
| The cache on disk after 8 minutes | 324, and rising | 25 to 46 |
| Resident after 3, 5 and 8 minutes | 1,908; 2,494; 2,770 | 1,881; 1,832; 2,126 |

The new gauge `firstlight_heap_bytes` then showed that the rest of the heap still gained about 12 MiB a minute. So footers, files' indexes and segments' indexes are evicted too.
Those three were found by reading, and were not measured alone.
