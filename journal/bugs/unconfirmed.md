# Suspected, and not reproduced

These were found by reading, or seen once. None has a test yet.

- A node that freezes for over 65 minutes between reading a batch and appending it would count a resent batch twice. Two attempts to provoke it held (streams, by reading).
- Windows of our own topics may stall for as long as one broker is cut off from the other two. It was seen in one cut of three, on busy cores (windows 9).
- A stream that is created while only one broker is visible has one replica for good, with a warning (streams, by reading).
- A renewal of a lease in the embedded store is a write to a file, so a disk that stalls may still cost a live node its lease.
- A background merge that lets urgent work run on its thread waits with that work, if it then waits for a store (by reading).
- When a partition healed, a job was once taken from its healthy coordinator, perhaps on a stale suspicion.
- A submit whose hint alone is not written is started by garbage collection an hour after its 503.
- A query whose only large table is in a scalar subquery has no early answers.
- With 740 million rows, one fault delayed a refresh by 11.4 s. The timer now leaves 4 s for a fault, but `make bench NAME=limits ARGS=loss` has not been run again.
- From the journal and the guides: 300,000 wide rows with one reducer may run out of memory (89); one `seq` may have two versions (54); a nondeterministic later stage of a Rust program may mix two attempts; slow senders may fill their user's ingest buffer (69); early answers shuffle over 1.25 times what `--blocking` does on small tables (16); 200 nodes on 8 cores lost their leases.
- Five ingested records with a key of 15 MB once failed another user's continuous `GROUP BY` as out of memory. A record's size is limited only by its batch's.
- A large `GROUP BY` on a list 70 deep once failed after 51 s with "a page was damaged". Only types in `FROM` are held to 32 levels.
- The page's "Download CSV" does not neutralise a leading `=`, `+`, `-` or `@`. Doing so would change the exported values.
- No quota limits the number of one user's ended jobs and of `names/` records in etcd.
- An analyst can write an output into a table's folder, if that is below `--allow-output` and has no `_SUCCESS`.
- `/readyz` reads the metadata store for each request, with no token. A flood of 1,800 connections locked nobody out.
- Each PostgreSQL session is bounded, but not one user's 4,096 sessions together, nor their suspended portals' read-ahead.
- Tables, seen once: a damaged large result made `watch` retry for 151 s and then blame the connection; a damaged index took 60 s to be reported.
- Programs, by reading: a later stage of a Rust program that is not deterministic may go unnoticed. It needs a build of its own to try.
- A sample's segment may outlive a change in the dialect that a CSV file with no header borrows from another file (samples, by reading).
- `--sample-by` on one huge `.gz` file holds 16 bytes for each of its rows, in every query (samples, by reading).
- Two large builds whose store goes away after their jobs have begun keep other large builds waiting (samples, by reading).
- The waits of over 10 s that [the guarantees](../../docs/guarantees.md#aims-that-are-met-only-in-part) still list, most of them for slow nodes and large state, have not been reproduced since the scheduler and the timer changed.
- An embedded log whose disk has room for a probe's one byte, but not for a batch, would pass for silent while its senders are held up (by reading).
- Around a fault on a starved machine (load 128 to 193 on 32 cores), 6 of 2,916 refreshes took 10.4 to 13.3 s: four of unions, one of a join in stages and one of a program. [The audit](../audit/runs.md) recorded them, but no test shows them every time.
- A union in stages once had no refresh for 12.5 s, and none of its work was moved, for as long as one link was down between two nodes that were not its coordinator. A failing pull counts only after 4 s times the stretch, which may explain it ([the fourth audit](../audit/runs.md)).
