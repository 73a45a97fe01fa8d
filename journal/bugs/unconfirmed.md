# Suspected, and not reproduced

These were found by reading, or seen once. None has a test yet.

- A node that freezes for over 65 minutes between reading a batch and appending it would count a resent batch twice. Two attempts to provoke it held (streams, by reading).
- Windows of our own topics may stall for as long as one broker is cut off from the other two. It was seen in one cut of three, on busy cores (windows 9).
- A renewal of a lease in the embedded store is a write to a file, so a disk that stalls may still cost a live node its lease.
- A background merge that lets urgent work run on its thread waits with that work, if it then waits for a store (by reading).
- When a partition healed, a job was once taken from its healthy coordinator, perhaps on a stale suspicion.
- A submit whose hint alone is not written is started by garbage collection an hour after its 503.
- With 740 million rows, one fault delayed a refresh by 11.4 s. The timer now leaves 4 s for a fault, but `make bench NAME=limits ARGS=loss` has not been run again.
- From the journal and the guides: one `seq` may have two versions (54); slow senders may fill their user's ingest buffer (69); early answers shuffle over 1.25 times what `--blocking` does on small tables (16); 200 nodes on 8 cores lost their leases.
- The page's "Download CSV" does not neutralise a leading `=`, `+`, `-` or `@`. Doing so would change the exported values.
- `/readyz` reads the metadata store for each request, with no token. A flood of 1,800 connections locked nobody out.
- `--sample-by` on one huge `.gz` file holds 16 bytes for each of its rows, in every query (samples, by reading).
- Two large builds whose store goes away after their jobs have begun keep other large builds waiting (samples, by reading).
- The waits of over 10 s that [the guarantees](../../docs/guarantees.md#aims-that-are-met-only-in-part) still list, most of them for slow nodes and large state, have not been reproduced since the scheduler and the timer changed.
- Around a fault on a starved machine (load 128 to 193 on 32 cores), 6 of 2,916 refreshes took 10.4 to 13.3 s: four of unions, one of a join in stages and one of a program. [The audit](../audit/runs.md) recorded them, but no test shows them every time.
- A union in stages once had no refresh for 12.5 s, and none of its work was moved, for as long as one link was down between two nodes that were not its coordinator. A failing pull counts only after 4 s times the stretch, which may explain it ([the fourth audit](../audit/runs.md)).
- A continuous program with windows of 1 s fell ever further behind, by up to 100 s, and so failed `python -m faults.chaos --stream --store embedded --faults 25` at its 12th fault. Its five nodes, built with little optimisation, shared two cores with a dozen other tests. It went on publishing, at about half the rate that it needed, and had caught up once before; the SQL queries kept up. Four more of that fault, `kill_window_publisher`, broke no promise. Starvation is the likely cause, but the run has not been repeated on idle cores.
- At a load of 330 on 32 cores, three of the fault tests failed, each because a job that was blocking or had large state gave nothing for 120 s. The one that was traced went on to finish. A job's last merge then has only its part of its user's share, which may explain it.

One report turned out to be no bug. `suite` 7 says that a later stage of a Rust program could mix two attempts, but
`Registry::plan` gives such a program no stages. The guarantees said so wrongly, and have been mended.
