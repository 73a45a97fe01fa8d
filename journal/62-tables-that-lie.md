# Tables that gave wrong answers

## The problem

Four defects were reported, each with an answer that was labelled exact. A Delta table counted its deleted rows (614,887
for 278,111). Files of unknown kinds were left out. A changed file went unnoticed if its old statistics ruled it out. And an
overwrite that kept size and time mixed cached columns with new ones, even after `table add`. The new tests of the last
two fail on the old build.

## Tables with a log, and unknown files

Reading the logs is later work, so these tables are refused. The log is looked for below the folder, above it, and above
wherever a link leads. Iceberg's root used to fail with "mixes formats ... give each format a folder of its own", which sent
people to `data/`; the check for a log now comes first. A single named file is still read, since that is what was asked for.

The rule for other files is turned round: it listed what to read and passed over the rest, and now lists what may be passed
over (notes, checksums, unfinished copies) and refuses the rest. A warning in the reply to `table add` was the other choice,
but scripts do not read warnings, and the wrong answer goes to someone else.

## A file's identity

The footer cache, the decoded columns and a refresh all took their keys from one stamp, so mending the stamp mended all three.

| Stamp | Verdict |
| --- | --- |
| A digest of the contents | Exact, but `table add` would read the whole table. |
| ctime | No program can set it back. But two files made in one tick of the clock can be swapped by renaming their folders. |
| **ctime and inode** | Chosen. It costs false alarms: a `chmod`, a copy on each machine, a mount with unstable inodes. They are loud. |

A listing waits one tick (10 ms) before any file is read, for the race that Git knows as "racily clean". Firstlight's own
files, such as a stream's, keep size and time alone: they are never overwritten, and no `table add` could follow a `chown`.
S3 already used ETags. The HDFS client gives us no file id, so there an overwrite that keeps size and time is still unseen.

One Rust test relied on the defect: to prove that a refresh skips old files, it spoiled them and set their times back. It now forbids opening them.

## Noticing a file that is not read

| When all files are checked | Verdict |
| --- | --- |
| While planning | The first estimate would wait for a listing of the table. |
| In the background, on each node | This existed, for cached objects only. It polled the store from every node, came seconds late, and missed skipped files. It is deleted. |
| After the last chunk | Adds its whole time to every job, and fails a job for a change to a file that it had already read. |
| **From the job's start, by its coordinator; the exact answer waits** | Chosen. Jobs that arrive during a check share the next one. |

A file that is gone counts as changed, though no query may need it, because Spark overwrites by deleting files and writing new names.

Medians of 15 runs, old and new builds in turn, on two nodes. The machine's load was about 115 on 32 cores, so a difference of
10 ms is noise. The exact query reads 100 tiny files and skips the rest, which is the worst case: there is no scan to hide the check behind.

| Table | Exact answer, before | After | First estimate of a full scan, before | After |
| --- | --- | --- | --- | --- |
| 100 files on disk | 74 ms | 84 ms | | |
| 30,000 files on disk | 51 ms | 86 ms | 38 ms | 43 ms |
| 3,000 objects in SeaweedFS, on loopback | 56 ms | 81 ms | | |

Amazon's S3 was not measured. It lists a thousand names a request, so a large flat folder will cost much more there. An exact
answer from a warm cache now also needs the table's store to be up.
