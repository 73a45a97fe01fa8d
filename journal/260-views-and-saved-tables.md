# 260. Views and saved tables

**The problem.** Analysts could save nothing. They could not share one definition of "late", query their own results or join a
spreadsheet, and dbt's `run` failed at its first statement. The options below were weighed by reading, and only the chosen ones were built.

## How a statement runs

| Option | Against |
| --- | --- |
| A route for each statement | Five clients would each parse SQL, and each need their own retries. |
| Change the catalog in the submit, and reply with made-up events | Clients hedge a submit. The second `CREATE` would fail, and a frozen node's `DROP` could wake and delete a later table. |
| **Every statement is a job** | A `DROP` costs a job's writes. |

A job already has an idempotency key, a commit point, a successor and a listing. `SHOW TABLES` is a query of `VALUES`, so no client changed
but Python's, whose `sql` now waits for a change: it is lazy, and the next line would have raced with it.

## Where names live

| Option | Against |
| --- | --- |
| A key for each name, beside the added tables' | The store has no transaction over two keys. A rename could leave both names or neither, and a quota could be overrun by a race. Deleting a key lets a frozen node's "create if absent" succeed again. |
| **One record of all names, which point to immutable ids** | It bounds a cluster to 5,000 relations, and a query of a view reads it. A query of added tables does not. |

A saved table is an added table under a private name, so samples, caches and indexes needed no new code. A job's outcome is written in the
same swap as its change, and kept until the job's end is recorded. That is what makes the change happen once.

## Transactions

The first plan was to commit each statement at once. But psycopg opens a transaction by itself, and `BEGIN; DROP TABLE t; ROLLBACK` would have lost
a table. dbt also swaps a model in by two renames, between which readers would find nothing. So a new relation is first a *draft*, which has an id and
no name, and a transaction is a list of edits in the session. A temporary table is a draft that is never named, which replaced the
column-only views of [191](191-tools-on-the-postgresql-port.md). Drafts count against the quota, and expire, since their session's node may die.

The review found two ways to lose a table here, both left from when the port could change nothing. `BEGIN READ ONLY` was accepted and
ignored, so a `DROP` in it went through. And `DROP TABLE t; CREATE TABLE t AS <mistake>` in one message dropped `t`, which PostgreSQL would
have kept. Both now behave as there. A pipeline of the extended protocol still commits statement by statement.

## How a view reaches the planner

| Option | Against |
| --- | --- |
| A logical plan for each view | Our rewrites of the syntax tree, and the limits on its size, would not see it. Estimates could differ from its text's. |
| Splice its text into the query | Errors would point into text that nobody wrote. The query's own `WITH scans` would capture the view's `scans`. |
| **Append `CREATE VIEW`s to the stored text, and make them the first `WITH` queries** | A listing needs the typed text beside it. |

Every node derives the plan from that text, so running and continuous jobs keep their definitions with no pin, and hidden columns and `now()`
are found as in any query. Views bind late, by name. Binding by id, as PostgreSQL does, would make dbt's `DROP ... CASCADE` take every
view downstream, and the added tables have no lasting id.

## The quota

Checking at the end would let `CREATE TABLE t AS FROM scans` write 30 TB before it was refused. Reducers share no counter, so each file is held
to the user's room, and to 16 times its even share of the quota. The exact check comes with the commit, and a refused table is deleted at once.
**Dropped tables are not charged** during their hour of grace, so a user who makes and drops tables can hold more than the quota for that long ([the bug](bugs/jobs-dropped-tables-pass-the-quota.md)).

## Left to do

`INSERT`, and so dbt's seeds and incremental models. Schemas. `TUMBLE` of a view. Rights to read.
