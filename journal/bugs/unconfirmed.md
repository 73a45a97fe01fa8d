# Suspected, and not reproduced

These were found by reading, or seen once. None has a test yet.

- A map task that fails to read a slow store also costs its node its reducers, and rebuilding them loads the store more. On 400 machines [a sample's build mapped three times its table again](../502-openings-on-400-machines-again.md).
- On two nodes of 512 MiB, `median(v), count(DISTINCT v + 1)` failed with "over 49 MiB" at 3 and 6 million distinct values, and succeeded at 10 and 16 million. `090a2f66` does the same.
- The simulator notes and commits a salvaged batch in one step, and the audit demands only the records that were safe. So neither would see a retry that a resumed stream drops. One process test does.
- Command 5 of `make chaos` [still failed in one cluster of three](../530-five-nodes-on-two-cores.md#whole-clusters-of-make-chaos). A sampled job with large state lost its only reducer, its checkpoints had been damaged, and it had no refresh for over 120 s. It finished 175 s after the fault.
- In command 1 with seed 1799441923, a node ended by itself 13 s after its start, during `slow_node`. Neither its log nor the kernel's says why, and the harness does not keep its exit status. It was seen once.
- `test_long_merges` counts all of a node's CPU while a small query runs, so a wait for a sync behind the large job's spills would count too. That may be why it once failed. In five runs of its steps the worst wait was 0.77 s of the 1 s allowed, and 0.59 s otherwise.
- Windows of our own topics wait longer than Kafka's election when one broker is cut off from the other two (windows 9), though not for as long as the cut lasts. In 12 cuts on busy cores, Kafka had new leaders after 3 to 7 s, and the watermark moved after 6 to 28 s (median 14), always before the cut ended. The likely cause is that each new client asks a broker at random, so one in three gets the deposed leader and loses 5 s more. No test can show that every time. Starting new clients from the brokers that all the others list should mend it, and has not been tried.
- A renewal of a lease in the embedded store is a write to a file, so a disk that stalls may still cost a live node its lease.
- A background merge that lets urgent work run on its thread waits with that work, if it then waits for a store (by reading).
- A task that is preempted on top of a merge leaves one unused request for a permit behind for each quantum. In a rush, each costs the background a turn, so a task that runs for seconds may delay the merge's answer by a second or two, or for longer if its job has no refresh (by reading).
- While a client's node reads the job state, after a quiet spell, it relays no answer, and if the read fails it ends the stream (`relay` in `follow.rs`). This was seen when etcd fell over 2 s behind, under 80 analysts on two cores. The client resumes after its last `seq`, so nothing is lost or wrong, and the guarantees let answers wait while etcd does not answer. But an etcd that is only slow can so make a refresh late.
- When a partition healed, a job was once taken from its healthy coordinator, perhaps on a stale suspicion.
- With 740 million rows, one fault delayed a refresh by 11.4 s. The timer now leaves 4 s for a fault, but `make bench NAME=limits ARGS=loss` has not been run again.
- From the guides: 200 nodes on 8 cores lost their leases.
- The page's "Download CSV" does not neutralise a leading `=`, `+`, `-` or `@`. Doing so would change the exported values.
- `/readyz` reads the metadata store for each request, with no token. A flood of 1,800 connections locked nobody out.
- `--sample-by` on one huge `.gz` file holds 16 bytes for each of its rows, in every query (samples, by reading).
- Two large builds whose store goes away after their jobs have begun keep other large builds waiting (samples, by reading). `advance_builds` does so on purpose: each still holds its state, and a healthy one commits too seldom to be told from a stalled one.
- The waits of over 10 s that [the README](../../docs/limits.md#late-answers) still lists, most of them for slow nodes and large state, have not been reproduced since the scheduler and the timer changed.
- Around a fault on a starved machine (load 128 to 193 on 32 cores), 6 of 2,916 refreshes took 10.4 to 13.3 s: four of unions, one of a join in stages and one of a program. [The audit](../audit/runs.md) recorded them, but no test shows them every time.
- A union in stages once had no refresh for 12.5 s, and none of its work was moved, for as long as one link was down between two nodes that were not its coordinator. A failing pull counts only after 4 s times the stretch, which may explain it ([the fourth audit](../audit/runs.md)).
- At a load of 330 on 32 cores, three of the fault tests failed, each because a job that was blocking or had large state gave nothing for 120 s. The one that was traced went on to finish. A job's last merge then has only its part of its user's share, which may explain it.
- At a load of 86 on 32 cores, a union in stages had no refresh for 13.3 s. Nine seconds had passed, for no known reason, before a node was killed ([the seventh audit](../audit/runs.md)).
- With five nodes on four cores, a union took 6.2 s to redo the work of two that were cut off, so its refresh took 12.7 s ([the eighth audit](../audit/runs.md)).
- Two clusters, each with its etcd, Kafka and store, shared four cores. Their etcd went on missing its 2 s for minutes after the senders had stopped, so sequencers kept restarting and idle watermarks stood still. Whether the nodes' own retries kept it overloaded is not known ([the eighth audit](../audit/runs.md)).
- On busy cores, a large join took 5.5 s to redo the work of a killed node, and a program 5.3 s for that of a minority, so their refreshes took 10.9 and 10.7 s. [A large distinct count](jobs-large-distinct-count-keeps-its-thread.md) ran beside both, and is the likely cause ([the ninth audit](../audit/runs.md)).
- At a load of 118 to 135 on 32 cores, a program had no refresh for 12.5 s around a slow node, and none of its work was moved. A union at 97% had none for 14.8 s: its work left a deaf node within 3 s, the recovery took 4.1 s, and the rest of the job 5.6 s ([the tenth audit](../audit/runs.md)).
- On starved cores, with no fault left, batches to a stream in Kafka often took seconds each, for three minutes. The cause was not traced ([the tenth audit](../audit/runs.md)).
- `make chaos` was begun on the build of 5cdc591, at a load of 130 to 210 on 32 cores, and [failed](../audit/runs.md#make-chaos): a job with large state had no refresh for 120 s. It finished later.
- On the build of e303c87b, [12 starved clusters of `make chaos` failed](../audit/runs.md#make-chaos): nine in that way, and three because the continuous program fell behind.
- In a run with a faked clock, three batch jobs waited 93 to 145 s for the node whose clock was wrong, and none failed. The faking may itself have stuck that node's Kafka client, but why its work was not moved was not traced.
- `ORDER BY … LIMIT 200000 OFFSET 500000` ran out of memory alone at 256 MiB, in one of six tries. It has not been tried again.
- A damaged file of a table of windows is never rebuilt (by reading).
- After its own token is revoked, `cluster up` waits 120 s and then ends the nodes that it started (by reading).
- `drain` is still hedged, and names its node only by name, so a node that wakes might drain one that has been started again since (by reading).
- A proxy that answers 504 but keeps its connection to a frozen node open could still let [a late drop](clients-hedged-change-is-replayed.md) through. Forty tries did not show it.
- A proxy that strips only `Firstlight-Time` would get 410 for every batch of a sender whose clock is over 50 minutes slow (by reading).
- After [a loss is accepted](store-accepted-copy-leaves-stream-unreadable.md) under running nodes, a stream that lost a page of decisions gives no warning, and may stop at its next takeover. A query that survives the loss had a table of windows that could not be read. Each was seen once.
- An upgrade from `96875c7` should [stop a stream on an existing topic](streams-truncated-topic-regrows.md) if its last chunk holds a value that is now refused, such as `23:59:60` (by reading).
- On the PostgreSQL port, a tester saw an untyped parameter still [rounded](sql-untyped-parameter-rounded.md) in `lag(charge, 1, $1)`, and in a `UNION` under `ALL`. It was not written up.
- In `make test` on b355804, `test_every_promise_holds_while_a_stream_is_struck[brokers]` failed once: a job with large state had not ended within the test's wait. The log shows that it finished. Six more runs on contended cores passed, though large jobs took up to 162 s. In one, every work item was logged. The node with the single reducers spent most of its time on the continuous program and on the job's own estimates, and under a tenth on the job's chunks. That this also caused the failure is inferred. The scheduler and the test are unchanged.
- Testers saw these differ from DuckDB or PostgreSQL, and had no time to write them up: `k < 3 BETWEEN false AND true`; `SELECT 1 FROM t GROUP BY ALL`; `x = ANY` of a NULL list; the order of `SELECT $1 UNION ALL SELECT id`; `sqrt` of a `real` compared with an untyped parameter; and `1.5::int` in a query that calls a catalog function. A sliding `sum(DISTINCT)` or `string_agg` failed while it ran.
- `--output` writes durations to Parquet in a form that DuckDB reads as integers (seen once).
- A ranking above a join that repeats groups may misjudge its cut-off (by reading).
- A node that woke after its name had been given to another kept taking partitions and jobs from it. Nothing was lost (seen once).
- After etcd is lost, a first token that had been revoked is valid again; and a later `cluster up -- X` forgets earlier options of the nodes (both by reading).
- A mapper whose node could not open files was tried three times on that node, and failed its job ([the fourteenth audit](../audit/runs.md)).
- A node of 128 MiB, built with little optimisation, once peaked at 163 MiB, just over the promised 160. It had built a sample, and ran four queries at a time on 1.2 million rows. Two more runs of nearly the same queries peaked at 154 and 150 MiB, the last beside 140 on an earlier build. Larger code and [pages that share memory](../231-ranks-in-place-of-sorting.md) are both possible causes.
- A lone `count(DISTINCT id)` with no `GROUP BY` did not narrow after the sample.
- In two noisy pairs of runs under 80 analysts, this build ended half as many jobs as the release: 9 and 7, against 18 and 13. The cause was not traced.
- One of two runs of `saturation` at four times the capacity [had not ended after 860 s](../470-one-build-on-a-quiet-machine.md#overload), where the other took 517. Whether a job or a client hung is not known.
- A reducer that waits for a paced slice's turn may be judged `slow_shuffle` for it.
- A top-k by a small id shows values so far, with no intervals, but its `EXPLAIN` still says "Estimated" (seen once).
- A `CASE` in another's first `WHEN` is evaluated twice at each level if a guarded branch fails. Ten levels took 3.6 s on a lightly optimised build, against the release's 1.4 s.

One report turned out to be no bug. `suite` 7 says that a later stage of a Rust program could mix two attempts, but
`Registry::plan` gives such a program no stages. The guarantees said so wrongly, and have been mended.

Slow senders do fill their own user's ingest buffer, for up to 30 s (journal 69), and that breaks no promise. Others of that user get
a 429 and send again, other users are not kept out, and [the guide](../../docs/streams.md#sending-records) says both.
`test_overload_is_refused_at_16_mib_and_not_queued` demands that very 429.

In one chaos run at a load of 150 on 32 cores, a sampled job with large state and one reducer went 32 s and then over 47 s with no refresh, beside eight other jobs.
On two free cores, such a job [went 253 s with none](../audit/runs.md#make-chaos), through 15 faults.

In [the seventeenth audit](../audit/runs.md), at a load of 131, a program went 10.9 s without a refresh. A node was killed while the job was still recovering from the
death of all nodes. The sixteenth saw the same. It has not been tried on a quiet machine.

**Open:** on 400 machines under the full load, three etcd members of 2 cores each ran out of CPU, and the cluster had not recovered 7 minutes later. It was seen once, and has no test.
Watches and lost leases now ease off, but no overload has been tried at this size, and [the first cause is not proved](../213-an-etcd-that-stayed-overloaded.md).
Members of 4 cores bore [the last run](../402-the-last-run-on-400-machines.md), with the loss and return of 40 nodes, on at most 0.71 cores over a day.

In that run, with no fault, a heavy job went 40 s without a refresh after four nodes' reducers were moved, and a sequencer stalled for about 5 s on a mostly idle machine.
Heavy jobs also took a third longer than in the run before, which had other machines. Every answer was right. [None of the three was traced](../402-the-last-run-on-400-machines.md#the-other-misses), and none has a test.

`test_a_dead_reducer_is_rebuilt_with_a_fetch_for_each_node_and_little_mapping[and a survivor pauses]` failed once in a full run: 698 chunks were mapped twice, where 581 are allowed.
The answer was right. The log shows three of its eight nodes judged starved, and one of them raced after the kill, which would explain the excess. A build ran at idle priority
beside that run, but we have not shown it to be the cause. The test and the engine are unchanged. Both cases then passed 12 of 12 runs on two cores of their own, and had passed two earlier full runs.
With three of the nodes on one crowded core, four runs of the same steps each raced two to four tasks, and redid 377 to 777 chunks more than the dead node had. Those runs also moved reducers, so they are not quite that failure.
A race discarded all that the straggler had mapped and not committed. The straggler is now asked for that first, and is waited for as long as mapping it again would take, up to 3 s.
Both cases have passed once since. A node that sends nothing in that time still loses its chunks.

`test_a_large_distinct_count_gives_up_its_thread` failed in one of seven runs on crowded cores, beside tests that spill: a wait took 1.03 s of the node's processor time, where 1 is allowed. It failed once more, at 1.14 s, while a compiler shared its cores.
Of 2,142 other waits the longest took 0.51. The node computes on two threads while a query waits for its commits, so half a second's stall of the disk would fail the test.
Beside a large synced write, two runs' three longest waits took 0.29 to 0.53, and five of those six were mostly in writes of the job's state. None reached the limit, so the failure's cause is not shown, and the test is unchanged.

A request for [a large table's check](../840-current-exact-answers.md) has no deadline (`check_requests.rs`). By reading, a checker that hangs, and yet stays a member that is not leaving, would hold up that table's exact answers. No run has shown it.
