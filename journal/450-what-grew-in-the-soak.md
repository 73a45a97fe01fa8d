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

## At the full rate: not settled

One run of eight nodes was stopped by hand after 722 of 1,200 s, because the machine's other work had made its timings meaningless. So it gave no delays, and its windows were not checked.

| Until s | Scans a second | Resident MiB | In use | Of that, cached columns | Disk GB | Load on 32 cores |
| --- | --- | --- | --- | --- | --- | --- |
| 120 | 997,478 | 5,628 | 2,077 | 809 | 5.1 | 242 |
| 240 | 999,017 | 9,668 | 3,856 | 2,152 | 7.3 | 290 |
| 360 | 997,842 | 9,999 | 3,826 | 2,228 | 7.5 | 403 |
| 481 | 770,439 | 9,920 | 3,902 | 1,948 | 7.4 | 818 |
| 601 | 902,972 | 10,334 | 4,293 | 1,989 | 7.0 | 945 |
| 722 | 864,347 | 10,858 | 4,619 | 2,228 | 8.4 | 1,114 |

Memory was level until 481 s, and rose once the starved nodes had fallen behind. Unfinished queries are the likely cause, but this run cannot tell. It is also higher than in entry 314,
for a reason that was not traced. The stores were in memory, so syncs cost nothing. In the two runs at 150,000 a second every window was right, and their p99 was 0.57 s
on the release and 2.21 s here, where tests shared its cores.

An earlier try took only 600,000 a second. Its senders shared a scheduler's group with the nodes and a compiler, and got 0.4 cores. The run above gave them a session of their own.

## The sample is too far behind

Only 235 of 407 plans began with the sample on the release, and 181 of 395 here. A plan uses it if it covers about nine tenths of the table. It is extended at most every 10 s,
and each merged file must be sampled again. That earlier try had a retention of four minutes in place of one, and still only 19 of 60 plans used it.
A table of an hour should not have this problem, but none was measured. The cure is for a segment to name a stream's rows by their numbers, which survive a merge. That changes what is stored, and was not tried.
