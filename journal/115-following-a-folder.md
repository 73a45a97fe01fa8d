# 115. Following a folder

A table was its files at `table add`. On a log of 240 files, a new file was left out of exact answers with only a warning, one expired day failed every
query, and a file that was being written had the whole add refused. Every job also listed its table: 8,769 requests and 29 s for a year of hourly folders,
at an assumed 100 ms a listing.

This entry was written by the change's reviewer, from its code and tests. The options that lost were weighed, not built, and the thresholds were not tuned.

## Who checks, and when

| Option | Listings for a query | An answer may lack |
| --- | --- | --- |
| Every job lists | 250 for 250,000 files | nothing |
| One node lists each minute | none | a minute's files, even the one that a user saved just now |
| The store's notifications | none | whatever a lost message named; and each store needs its own setup |
| **The first up to 1,000 files, and the second above** | at most one | a large table's last minute, and it says so |

1,000 files are one page of S3's listing. Queries that come together share a listing, but only one that began after they came, so a burst costs two.
A version is published by compare-and-swap on the entry that was read *before* the listing. A frozen node therefore cannot put an older state back, and the
choice of the checking node needs no lease.

If the store does not answer within 2 s, the job starts on the last version and gives estimates. Its exact answer waits for the check.

## What a folder does not say

| State | Choice | Why not the other |
| --- | --- | --- |
| A file is gone | It stays in the index as *lost*, with its statistics, and fails the queries that need it. | A lost file looks like an expired one, and dropping it makes an exact answer wrong. `--follow-removals` is the owner's word that deletions are meant. |
| A Parquet file has no footer | Left for later, and corrupt after ten minutes. | Leaving it for ever would hide a crashed writer. |
| A text file is open | Linux refuses a read lease on it, and HDFS says so. Failing both, a second of quiet. | A quiet period alone takes a torn last line from any writer that pauses. |
| A new file would make numbers text | Queries fail, by its name. | Nobody is looking, and every maximum would silently change its meaning. |
| A new file has the rows of older ones | Held back until an input is deleted. | Counts and bounds alone would hold back appends from a writer with a fixed batch size, so they only screen, and hashes of rows decide. |

A listing is not atomic: it can pass a compaction's output just before that is written, and reach the inputs just after they are deleted. So a listing
that lacks a known file is repeated.

## A job whose file goes

A job could move to the new version and keep the chunks of unchanged files. But its plan, its cuts and its estimates all name the old blocks. It ends with
`table_changed` instead, and the client submits it again. The node checks the table *before* it sends that error, so the second job cannot get the same version.

## What the review found

The page neither submitted a job again nor showed a table's age. It does both now. One lost file failed every later build of the sample,
because the pilot for extreme rows read blocks from all over the table. It now passes over lost ones.

The compactions that are not recognised are listed in
[the manual](../docs/tables.md#compactions). The likeliest is one with several outputs that a small table sees one at a time. Recognising it needs a test that a
new file's rows are a *subset* of older files', which no count can screen, so every append within old bounds would be read. A table format is the cure. [Entry 188](188-what-the-bytes-can-tell.md) builds that test, within limits.
