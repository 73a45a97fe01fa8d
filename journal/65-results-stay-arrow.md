# 65. Results stay Arrow until the edge

**The problem.** The coordinator wrote each answer as JSON, and that text was what nodes passed on and stored. Three
readers parsed it again. A table of windows guessed each column's type from its SQL name, and kept as text whatever a
schema cannot declare: so the `max` of 10 days and 23 hours was 23 hours. The PostgreSQL port looked for the bytes
`"rows":[` in our own events, and parsed dates back out of strings. The Python client built large results from JSON, a
value at a time.

## What was chosen

A program's `finish` gives Arrow IPC. An event travels, and is stored, as a small header with its rows beside it. A large
result is that event and then frames of Arrow. The node that serves a client makes JSON lines, PostgreSQL's rows or an
Arrow stream, as the last step.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The stored format | Arrow IPC, which holds every type that a query can give. | Parquet has no union, no duration and no interval that the library reads back. It is used only for tables of windows. |
| The header | The API's own event, as JSON, with a number for each set of rows. | Postcard cannot read types that leave out empty fields, so each event would need a second type, kept in step by hand. |
| Who writes JSON | The client's node. Above 8 KiB that is a blocking thread, and a cache of 8 MiB, keyed by the event's digest, has it done once for all followers there. | The compute pool: the first estimate would wait a second time for a chunk to end. |
| A date beyond the calendar | Encoding tries each column's least and greatest, so the job fails, as it did. | Failing at the edge would leave a finished job whose line breaks off in the middle, at every node. |
| Python | It asks that a large `final` come without rows, and fetches them as Arrow. | Fetching every result would add a round trip to each small query. Estimates and windows need the JSON decoder anyway. |

## What we measured

Two nodes of two threads, on a machine whose load was 70 to 110 on 32 cores, so only large differences mean anything. The
old and new builds took turns. The first estimate is over 8 million rows: the median of 40 queries, with the quartiles.

| | Before | After |
| --- | --- | --- |
| First estimate, 10 groups, ms | 61 (49 to 85) | 66 (51 to 88) |
| 500 groups | 70 (53 to 83) | 64 (47 to 103) |
| 5,000 groups | 119 (78 to 176) | 98 (80 to 136) |
| A million rows of three numbers, as JSON lines, s | 1.00 to 1.06 | 1.01 to 1.04 |
| The same as a table in Python, s | 2.1 to 2.3 | 0.5 |
| The same in the shared store, MB | 45.9 | 24.2 |

An earlier build gave 86 ms against 76 for 5,000 groups. That may have been noise, but intervals were then written by
building a map for each row, and now they are written directly.

We also compared the two builds' bytes for 58 values of assorted types, as JSON and in both of PostgreSQL's formats. They
differed in the wording of an error, in a `ListView` (which PostgreSQL's clients had been sent wrongly), and in the first
point below.

## What we had not expected

- Arrow writes a schema of any depth, but its reader stops at about sixty levels. Such an answer is now refused.
- Writing durations to Parquet was not enough. Parquet stores them as plain integers, and our reader skipped the Arrow
  schema that says otherwise, so they would have come back as `BIGINT`. It now takes durations from that schema, for any
  file: one that `--output` or pandas wrote had the same defect.
- A calendar interval is kept in a table of windows as a duration. One that counts months cannot be, and that table is refused.
- Arrow's readers accept a stream that stops between two batches. So a result that cannot be completed aborts the
  connection. That includes one whose token is revoked, where an event stream simply ends.
