# 86. A sample that covers files, not block numbers

## The problem

[The first sample](74-building-the-sample.md) named its rows' sources by block number, and was stored inside its table's
index. So it could be extended only by files that sort after all the old ones, which new files in Hive partitions do not. It was
built again after 32 extensions, and at each doubling. The table had no sample while any of that went on, and adding it
again cancelled the build, so a table that changed more often than a build takes would never have had one. A stream's table,
whose files are compacted every few seconds, could not have one at all.

Those were five rules with one cause: a sample belonged to exactly one version of its table.

## The design

A build now writes a *segment*, which lists its source blocks by their file's path, size and fingerprint, and their range.
A plan pins a version of the files and a list of segments, and each node fits the two together when it loads them. A block
that no segment names keeps all its rows, and a segment's rows from files that are gone are dropped as they are read. So any
segment is right for any version, and exactness no longer depends on what the catalog does. The catalog decides only
how good the sample is.

| Choice | Taken | Rejected, on paper |
| --- | --- | --- |
| Where segments are named | In the plan's pin. Garbage collection reads them from plans, as it does versions. | Inside the index: a stream stores a version for each query, which would then be as large as the sample's index. |
| Who merges small segments | The next build, with their blocks as more chunks. There is one kind of job, and one at a time for a table. | A compactor of its own: a second state machine, racing the first. |
| When | If seven or more would go, into a segment at least twice the size of each. | At every build, as a binary counter does: fewer segments, but a table's second day would rewrite its first. |
| When the levels change | Once the table is three levels from its ideal. The old sample serves until the new one is whole. | Ranking the sample's own rows again: cheaper, but it cannot make a sample denser. |

One case is stricter than exactness needs. If a file is replaced under its own name, the old segment's `_file` and `_row`
would name rows of the new file, and a receipt that listed it would be false. Such a segment is kept from queries until it has
been rewritten, from its own files.

A stream is always ahead of its sample. A fixed period would either start thousands of jobs a day for a trickle, or leave
millions of rows uncovered at full rate. So a build is due when uncovered rows times their wait reach 30 million
row-seconds. That constant is a guess, and was not tuned. Nine million records, sent in 55 s to two partitions, started
four builds. A young stream gains little: of four queries after its first build, only one used the sample, since
[the files that it lacked](87-files-that-a-sample-lacks.md) outweighed it. Streams whose tables dwarf their newest files were not measured.

## The cost

20 million reference rows partitioned by depot (503 files, 336 MiB), a sample of 1/9, and two nodes of two threads. The new files
were picked at random, so they sort among the old. These are the nodes' processor seconds from `table add`'s return until
`table wait`'s, from one run of a lightly optimised build, on a machine with a load of about 150.

| Step | Seconds | Of a full build |
| --- | --- | --- |
| Building the sample of 91% of the table | 7.14 | |
| Appending 0.9 to 1.0%, eight times | 0.13 to 0.21 | 1.8 to 2.9% |
| One more, which also merged seven segments | 0.47 | 6.6% |
| Removing a file | 0.00 | no job |
| Replacing a file of the large segment under its own name | 3.19 | 45% |

An append costs two to three times its share. The excess, about 0.1 s, includes the job's fixed cost and answering `table wait`'s
polls, and was not profiled. Replacing one file is dear: the table is not read, but at 1/9 encoding is about half of a
build. Rewriting only the sample's files that hold the replaced rows would cure that, and is not built.

## What went wrong

The tests' checker of receipts took every block of a text table to have lost the same share to the sample, and so rejected
correct coverage once one file was uncovered. It now takes the share only from the files that the sample names.
