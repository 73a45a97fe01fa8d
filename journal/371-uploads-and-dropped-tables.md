# 371. Uploads that lose nothing, and dropped tables that stay bounded

## A bad upload

Seven malformed files were uploaded over a good table. Four were refused. Three were saved, and then failed every query: a ragged
CSV file, one that was not UTF-8 on its second line, and JSON lines that were cut short.

| Option | Against |
| --- | --- |
| Have indexing refuse bad records | It would change `table add`, and it reads no Parquet page. |
| Convert the upload to Parquet with a job | A column's warnings and its text options would be lost, and an upload would wait in the queue. |
| **Decode every value before the name is taken** | It reads at most 32 MiB once more. |

Only the last was built. It runs on the pool, with a memory account of the user's, since a small file may expand greatly.

## Dropped tables

A replaced table stayed for the collector's hour, so a loop of `CREATE OR REPLACE` could fill the store.

| Option | Against |
| --- | --- |
| Charge dropped tables to the quota, or to a second one | dbt replaces every table at each run, and would be refused for an hour. |
| List them in the directory | That record would change, and the last release could no longer share a cluster. |
| Note each table when it is made, and take any that the directory lacks for dropped | One that is not yet committed would be deleted. |
| **Note each after it has left, and delete the oldest early** | see below |

Only the last was built. A user holds at most twice the quota, and three times while running jobs read the dropped tables.
A query that was being planned on a table while its owner dropped a further quota's worth fails, by the file's name.
A node that dies between the drop and the note leaves that one table to the collector. Tables that are being written are still charged only at their commit.
