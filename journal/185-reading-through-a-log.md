# 185. Reading a table through its log

Delta Lake and Iceberg tables were refused, with the advice to export them: a second copy of 30 TB. Their logs say three things that a folder does not: which
files count, which of their rows are deleted, and which stored column a name stands for. Each had to reach the reader, the caches and the sample.
The options that lost were weighed, not built.

## Deleted rows

| Option | A scan pays | The sample |
| --- | --- | --- |
| Each mapper reads the delete files | a request for each file, and for equality deletes the key columns and a join, in every query | needs the same join, and no block's weight is known |
| Positions in the index, and the sample is filtered by them | a filter | is kept, but each of its blocks must be read to learn its new weight |
| **Positions in the index, as part of the file's identity** | a filter | loses that file's rows, as it does those of any file that goes, and draws them again |

With the last, every kind of delete becomes a Roaring bitmap on the one node that makes the version. A block's weight is its live rows, so the planner, the estimator and the sample
needed no change. A file keeps its bitmap while the same delete files apply to it, and its identity while the bitmap is the same: an equality delete that matches
none of its rows costs it nothing in any cache.

A file that is replaced under its own name takes its whole segment of the sample out of use, so that receipts stay true. One deleted row would thus have cost a 30 TB table its
sample for hours. A receipt cannot describe a file with deleted rows anyway, so it is refused, and the segment stays.

## Columns

Several places in the reader find a column by its name. Instead of teaching each about field ids, the cached footer gets the log's names, at every depth, and a dropped column gets
a name that none can have. A digest of that mapping is in each file's fingerprint, so that no cache serves `a` for `b` after the two have swapped names.

Wrong guesses, each caught by a table that a real writer made:

- That Arrow casts structs by their members' names. If any name is missing it casts by position, and a dropped `x` came back as the renamed `y`.
- That a name mapping gives a file's column to one field. After `a` is renamed to `c`, and `b` to `a`, pyiceberg gives both stored names to the same one. That is refused.
- That Spark is the oracle. Spark 4.1.4 with Iceberg 1.12.0 brought back rows that an equality delete had removed, once their key was widened from `int` to `long`. With
  its executors' cache turned off it agrees with us, and the fixtures are written that way.

## Polling

A Delta log may have 40,000 files, but its commits have no gaps, so a poll is two look-ups: the next commit, and then the known one. The second shows a table that was made again, or a log
that has been cleaned past the known commit. Iceberg's is one listing of `metadata/`, or one request to the catalog.

## Left to do

- A delete that touches every file, as of one customer, has the whole sample drawn again. Keeping the blocks whose own rows are untouched would be a small change; the second option above is the cure.
- A change of columns reads every footer again, and with column mapping it changes every fingerprint. A digest of only the columns that each file *has* would spare an added column that.
- Each new commit replays the whole log, or reads all the manifests, and an equality delete is joined again when a later one applies to the same file.
- Bitmaps are in the index: 1% of 300 billion rows, scattered, would take 6 GB (calculated).
- Iceberg's initial defaults, `variant`, credentials from a catalog, and signed requests.
