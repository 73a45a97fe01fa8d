# 690. Digests for SQL

SQL was taken to be deterministic, so its digest was 0. [It was not](600-where-free-rows-go.md), and a wrong answer passed as exact. A check has the opposite risk: if two
harmless attempts differ, an ordinary fault fails the job. The options that lost were weighed by reading, and no cost was measured.

## What is hashed

| Option | Trouble |
| --- | --- |
| A page's bytes | They depend on salts, on the order of rows, and on what lies under a NULL. |
| Each partition's count of rows | The bug that led here swapped rows between partitions, and kept the counts. |
| A digest for each partition | The job state would grow with the reducers. |
| **One sum, over the rows, of a hash of each row's values and partition** | It cannot say which chunk differed, so the job fails rather than redo it. |

Observations are left out, since their floats are rounded in the order of the rows. So is the order within a list. A sparse page is aggregated first, since whether a page is
sparse depends on its first batch. Two operators had to change. A ranked window chose whether to prune by its first 1,024 rows, and now counts all its partitions. A key list no
longer counts the bytes under its NULLs.

## Stages

No stored total names the attempts of a stage. But every partition reads from every source, so each can hash the digests of all that it read. That *lineage* is appended to its
partial result, and the coordinator compares them. An early cut whose lineages differ has no answer, and the last one fails the job.

A wrong first idea was to fold a stage's inputs into its output's digest. Every later reader then gets the same sum, though two of its terms rest on different attempts.

## Continuous queries

A pane may run out of memory on one node and not on another, and that is allowed. A digest of the output would then end the query for good. So the records that a chunk read are
hashed instead. Its pages are aggregates, which depend only on the multiset of their rows.

## What is not compared

| Work | Why |
| --- | --- |
| A continuous query that another build planned | That build's digests were 0, or may be of other columns. |
| A stage that prunes for a ranked window | What it drops depends on its pages. It places rows only by key, and its reader drops the same rows in the end. |
| The build of a sample | Its pages hold encoded pieces, whose bytes follow the batches. |
