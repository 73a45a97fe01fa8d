# 188. What the bytes can tell of a compaction, and of a commit

A review of [folders](115-following-a-folder.md) and [logs](185-reading-through-a-log.md) found two ways to a wrong answer under the defaults that their manuals admitted.
The options that lost were weighed, not built. The thresholds were not tuned, and the cost was not measured.

## Compactions whose sizes do not add up

| Option | Trouble |
| --- | --- |
| Hold back any new file whose rows are all in older ones | A copy of one file, or a second day with the same few values, is an ordinary append, and would be left out for ever. |
| Keep a sketch of each file's rows in the index | It reads every column of the whole table once, and adds a stored field. It is the way to lift the limit on a partition's size. |
| **Hold it back if its rows are distinct, and come from several older files** | An append with no new least or greatest value is read once, with the start of up to 64 older files. Text has no bounds, so there every append is. |

Such a file is stored as a compaction, which may replace its inputs, only once the outputs have all the inputs' rows. Until then each snapshot finds it anew.
An extract of several files that is meant to count twice looks the same. It is held back, every answer names it, and `--reset` counts it.

A first version is searched only by size, and only for one output: with no earlier version, tracing rows cannot tell an input from an output.

## Iceberg by its root

A writer that dies between its metadata file and its catalog leaves the same bytes as one that succeeds. Refusing every table whose files have a catalog's names would be
the only cure, and would refuse all that pyiceberg writes. Two signs were being ignored, and now refuse the table: a hint that names another file, and a file
with a lower number but a later time. A catalog that is set back leaves the second, and its abandoned commits were read until the numbers caught up.

## Deleted rows and the cache of columns

The cache holds a block's stored rows, under a key that covers its deleted ones, and the filter comes after it. The test of that ran on nodes too small to have a cache in memory.
It now runs with that one, and with only the disk's, demands hits, and goes back through every version.
