# A job that outlives its build has a successor

**The problem.** Such a job failed with `resubmit` ([entry 282](282-rolling-upgrades.md)), which only a client that was still attached obeyed. A nightly job with an
output, whose script had submitted it and gone, was lost. The options were judged by reading, and not timed.

The hard part is the attached client. During an upgrade it is the *old* release's, and it submits again with a random key whenever it is told to.

| Option | Verdict |
| --- | --- |
| Plan again under the same id | The best for clients. But a job has one plan everywhere: in each node's cache, in its checkpoints, and in the promise that coverage never falls. Plan and state would have to change in one write. |
| Start a successor, and still say `resubmit` | Every watched job would run twice. With an output or a `CREATE TABLE`, the client's own submit would be refused. |
| Wait some seconds for a client to submit the same request, and start one only if none has | A client that polls would see a failure meanwhile, and a slow one would still race. |
| An error that names the successor | Old clients would fail where they used to go on. |
| **Start a successor, and give the old job's clients its last answer** | No client changes. Those of another build's job already get no estimates, so they lose nothing. |

The successor's id is a hash of the old id and nonce, so any number of nodes may try to start it. The node that cleans up after the old job does, and so does any that
is asked about it first. The answer's `seq` is raised past the old job's, since clients drop a lower one, and a warning says that the tables are later than `started` said.

**A plan does not keep its session.** `FROM t` may have meant a temporary table, and would now mean another of that name. So the new plan must have the same text, views included, and the same
versions of all but added tables and streams. Otherwise the job ends with `resubmit`, as before. So does one with a receipt, which describes one plan.
A plan's `freshness` was first taken to mark the added tables, but [saved ones have it too](bugs/jobs-restart-reads-another-table.md). Their paths and columns are compared instead.

Not done: `firstlight log` of the old id gives the old job's log. A successor that stops within its `until_error` at less coverage than the client has seen cannot be shown, so that client is told to resubmit.
