# Unknown keys go in a hidden column, which a table has only for a query that names it

**The problem.** A key that was not in a stream's schema was acknowledged and dropped. The log is trimmed, so the value was lost for good. It must be
kept, for streams that already exist too, and `SELECT *`, programs' input and stored queries must not change.

| Where to keep it | Verdict |
| --- | --- |
| Reject the record | A producer's new field would empty every window. |
| A copy of the line in `NAME_rejected` | A record would be in two of the four classes, and stored twice. |
| A third table | Nothing joins it to the record, and manifests, recovery and salvage all count on two. |
| A last column of JSON text | Chosen. Old files lack it, and a Parquet file's missing column already reads as null. |

| How to hide it | Verdict |
| --- | --- |
| Every version of the table has it, and each reader hides it | Programs, `table list`, the PostgreSQL catalog and the sample would each need a rule. Existing samples lack the column, and a stored `SELECT *` would get another plan. |
| Only a query whose text names it gets a version that has it | Chosen. All else sees the schema that it saw before. That version has no sample, so its estimates are from blocks. |

DataFusion has no hidden columns. So in a query that does name it, each `*` directly over the stream gets an `EXCLUDE`. A subquery that selects it passes it on like any column.

Values are copied as written, so `1.50` and a number of 23 digits keep their digits. A key that differs from a column only in case, and loses to another, is kept too.
The parser of columns only notes that it left something out, and a second pass then extracts it. So a record with no such key costs one null more, and which records
are accepted, on which the replay of a topic's decisions depends, is unchanged.

The names travel in the logged batch, and the first 20 are stored in the partition's head. That is how the owner of an existing topic hears of them.

## Cost

One node's CPU seconds to take 400,000 records, in 20 batches, and put them in the table. The builds ran in turn three times, on a shared machine, and each
table's sum was checked. The new build's node and server were only lightly optimised; its parser and storage were fully optimised.

| Records | Before | After |
| --- | --- | --- |
| With no unknown key | 0.47, 0.47, 0.47 | 0.54, 0.48, 0.47 |
| Each with one, a number | 0.51, 0.54, 0.49, and it was lost | 0.99, 0.96, 0.98 |

So a record with an unknown key costs twice as much: about half a core at 200,000 a second. It was not profiled. The likely cause is the second pass,
which uses the full parser. Having the fast parser give each member's raw text would save that pass.
