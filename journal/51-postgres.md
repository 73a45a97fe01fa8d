# PostgreSQL's protocol

**The problem.** psql, drivers and dashboards must work unchanged, with no second way of running a query that could
disagree with the first. None of what follows was raced against its alternative; each was settled by reading.

**Rows come from the job's own events.** A session reads the same JSON that an HTTP client does. That JSON loses no digit,
and it already has the reader's floor, the change of coordinator, and large answers in pieces. Sending Arrow instead would
mean storing every result twice. The price is speed on large answers: see the end.

**Parameters become literals.** A plan is stored as its text, so values must be in the text. Each goes inside one quoted
string, cast to its type. The trap is that the engine's dialect and PostgreSQL's may disagree on where a comment or an `E'…'`
string ends, which would let a value fall outside its quotes. So the text is cut by PostgreSQL's rules, comments are dropped,
and such strings are written anew. Editing tokens, rather than printing a tree, also keeps errors' positions.

**Only pgwire's messages are used, not its server.** It reads a request of up to 1 GB before any handler sees it, and we hold a
query to 2 MiB. With our own loop, a job belongs to its portal, and every way of ending a statement cancels it by dropping it.

**The catalog is ours.** `datafusion-pg-catalog` 0.19 needs DataFusion 55, and we have 56. Matching known queries by their
text would break with each release of each tool. What made a small one possible: most of `\d` asks about policies, statistics
and inheritance, in SQL that DataFusion cannot plan, but always *from* a table that is empty here. Such a `SELECT` has no rows
whatever else it says, so it need not be planned at all.

**What went wrong.** DataFusion's memory limit does not see inside functions. `SELECT repeat('x', 1000000000), version()` held
a node's thread for 17 s, even with `LIMIT 0`. The catalog now has a short list of functions. Doubling a string
with `||` in nested subqueries is still unbounded.

**An estimate holds only 10,000 rows,** and a SQL client has no way to see that rows are missing. With more, the query is run
again to its exact answer, and a notice says so.

**What cannot be done.** A job starts with its submitting node as coordinator, and that node holds the connection. If it
freezes, the session gets the heir's answer once it wakes. If it dies, the job goes on, but the protocol has no way to come back to it.

**Speed.** A million rows of ten columns took psql 9.7 s, and 4.9 s as JSON lines over HTTP, with a load average of 66 on 32 cores.
Rows were then being parsed into maps; now their keys are skipped. At a load of about 100 it then took 7.6, 8.6 and 10.9 s
against 5.9, 6.5 and 6.7. (At 156: 13, 23 and 14 against 23, 16 and 6.) It has not been timed on a quiet machine. Large extracts belong in `--output`.
