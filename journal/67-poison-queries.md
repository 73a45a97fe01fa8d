# A query that ends one node must not end the next

Recovery hands a dead node's work to a live one, and a client hands its statement to the next node. Both are right for
an accident, and both spread a query that is itself the cause. One `arrow_cast` nested 21,000 deep ended three nodes in
turn. A job that exhausted memory was never failed, so it did the same after each restart, and a cancel was a message to
a coordinator that might be dead.

## Whom to blame

The opposite promise is as important: faults that heal fail no job, and the fault test kills nodes under innocent jobs,
several at once and again during the recovery. These were the options. Only the last was built.

| Option | Why not |
| --- | --- |
| Count the deaths under a job, and fail it at two | Two power cuts fail every job, and a continuous query lives through any number. |
| Count deaths with no progress between them | A second kill during a recovery is just that, and the fault test does it on purpose. |
| After a death, run the suspects one at a time | It costs a node for each experiment, and stalls the innocent. |
| Store "I am planning this" before each submit | One more write on the path that matters most, and an unrelated kill still leaves the note. |
| Leave a crash note in the node's folder | It is read when the node restarts. By then the others are dead, and the folder may be gone. |
| Park the faulting thread for ever, and live on | It keeps its locks and memory, and its stack may also hold another job's merge that gave way to it. |
| **Hold the guilty thread while the rest of the node stores the verdict** | |

A thread's task already names its query, for the memory budget. That gives two kinds of direct evidence:

- **A fault.** The handler for `SIGSEGV` and `SIGABRT` runs on the faulting thread. A signal sent to the whole process
  lands on any thread, so it blames no one.
- **Memory.** `SIGKILL` cannot be caught, so the allocator acts first: when the heap is a quarter over the budget, and the
  allocating query has more than half of that budget. The budget's own rule would fail such a query at its next check.
  This is for the code that reaches none in time.

In both cases the thread sleeps until a halt for the job and one for the statement are stored, and 0.6 s more, which is
longer than a watch lags. So a healthy submit looks only at its own node's copy of the halts, and makes no round trip.
With such evidence one death is enough, just as one panic fails a job. If a node survives its memory alarm, it lifts the
statement's quarantine.

**What this does not do.** Nodes that are all in the fatal code at once, as mappers may be, all die: none can be unwound.
The job is then failed, and ends none after the restart. A death with no evidence fails nothing, so a user's command that
kills its own node is not caught. Nor is a crash while the metadata store is away for over 5 s.

## A stored cancel

Only a coordinator may write the ledger, so a cancel is a key of its own, watched like the halts. Workers that see it
begin no new chunk. We first meant them to drop the job, but `stopped` must carry an estimate no older than any that a
client has seen, and a successor has to compute that again. So reruns for a lost partition go on. If that takes over 30 s,
the job fails instead, and says that it was cancelled.

## Short queries that grow

We wrote 94 hostile shapes, and ran the first 76 on the old binary, stopping each at 900 MiB or 5 s. One overflowed the stack,
seven passed the memory, and eight the time. The old limits measured the text, and missed these:

| Shape | Cause | Now |
| --- | --- | --- |
| `arrow_cast` | a type parsed from a string | The function is gone: DuckDB has none. |
| `struct(a, a)` or `[[…a…]]` at each step of a `WITH` | types double, or deepen | Each relation's types are measured as it is planned. |
| `a + a` at each step | pushdown and lineage inline definitions | The inlined size is computed before the optimiser runs. |
| nested `substr`, `TRY_CAST`, `> ALL` | the operand is written out twice or more | They count as `BETWEEN` does. |
| `((a > 1)::INT > 1)::INT`, 23 deep | DataFusion derives the type twice at each level | 16 such levels at most |

We had expected the parser's backtracking and nested JSON to be trouble. Neither was. A list like this is never complete,
which is why the alarm exists. Planning in a process of its own would close the class, but would put a process's start
before every first estimate.

## Planning

Planning is a task on the memory budget, stops between optimiser rules when its client goes, and is refused after 10 s of
processor time. A look at the data (the pilot, the search for a `LIMIT`, the choice of stages) gets 1 s, and then the planner
assumes the worst and leaves the work to the job. We count processor time because wall time would change plans in a rush.

One rule cannot be interrupted. We hung up on nine of the slowest shapes in the middle of planning: six stopped within
0.7 s of processor time, and the others after 1.4, 1.4 and 2.5 s. The last is a filter of 6,300 terms.

The limit on looks nearly caused a wrong plan: every node used to sample the table again to lay out the stages, and two could have
disagreed. The result is now stored in the plan, which also saves them the work.
