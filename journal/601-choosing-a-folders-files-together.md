# 601. Choosing a folder's files together

Testers showed that [compactions](188-what-the-bytes-can-tell.md) which were each recognised could [drop rows between them](bugs/tables-compaction-of-an-output.md), that
[a `chmod` undid one](bugs/tables-chmod-undoes-a-compaction.md), and that [a listing missed a file on the move](bugs/tables-moved-new-file-is-missed.md). The options that lost were weighed, not built. No cost was measured.

## Which files to take

| Option | Trouble |
| --- | --- |
| Keep the last version while any compaction is under way | Its files are being deleted, and a compactor with a grace period is always under way. |
| Refuse any second compaction of the same rows | Hours that are merged into a day are ordinary. |
| Compare all rows again at each check, and remember nothing | It reads the partition each time, and cannot tell a leftover input from an append that repeats a file. |
| Note for each file which original files it holds | One of several outputs holds no whole file. |
| **Treat each compaction as an equation, and search for a choice that covers every file** | It is a search, so it has a bound. Beyond that, or with no such choice, the table refuses. |

Swapping the sides of a true equation cannot count a row twice, so the search need only check that nothing is missing. An equation is proved by the count and the sum of the hashes of all the rows on both sides.
If an input went before the output was seen, or the output has only some of the rows, the proof is that one side's rows are among the other's. Above about 4 million rows, that takes a sample by hash.

Equations as they are found all name the oldest files, since those are the ones taken. A rolling compactor's would have depended on each other for ever. Each is therefore rewritten in terms of earlier outputs,
which makes a chain that can be forgotten from its start.

Their files are known by a digest of their bytes. Inodes would do for a `chmod` or a rename on a disk, but not for a restore, nor in S3.

## Where the same bytes have two meanings

| The folder | Is taken for |
| --- | --- |
| `1`, `1`, and later `1, 1` | An append. Copies of one row match whenever their count does. |
| The bytes of a compaction's file, under another name | That file. An input of under 4 KiB counts as new instead, unless the table has just missed it. |
| An input that is restored after all of them were deleted | An append, since the compaction has been forgotten. |

## Listing

Listing twice doubles the cost of every poll, and never ends for a large table that keeps changing. Instead each folder's ctime is noted before it is read, and only those that have changed are read again. A still tree costs two more `stat` calls a folder.

The first version accepted a busy tree after eight passes that lost no file. A file that was renamed in a tight loop was still dropped: it had always gone by the time of its `stat`, so no pass had it to lose. Such glimpses now count as losses.
Its test then still failed once in about twenty runs, so the eight became 64. That is a matter of odds, where a still tree is a proof.

Object stores have no such stamp. There, a listing of several requests is still repeated only if it lacks a file that the table had.
