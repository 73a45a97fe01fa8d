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

## Costs

Three runs of each, on a shared, busy machine, with the node and the SQL crates lightly optimised. `make bench NAME=lakes` had 72 million rows on two nodes and six cores, with a sample of 1/9 and no deleted rows.
The table of 20,000 small files had no sample.

| | Folder | Delta | Iceberg |
| --- | --- | --- | --- |
| Median wait for a usable estimate, ms | 67, 39, 40 | 44, 45, 42 | 41, 45, 39 |
| CPU-s a query | 0.154, 0.154, 0.162 | 0.169, 0.163, 0.157 | 0.184, 0.175, 0.156 |
| 20,000 files: `table add`, CPU-s, once | 3.0 | 2.7 | 4.4 |
| A check that finds nothing | 0.17 to 0.22 | 0.01 to 0.02 | 0.02 to 0.04 |
| One new file | 0.28 to 0.32 | 0.21 to 0.22 | 1.6 to 1.8 |

The benchmark first put its 80 repeats of one query through the honesty gate, which failed on the folder and on Delta, at 83%, and voided the run above. But those repeats are a single draw of six intervals, of which one missed.
It now checks every answer, and leaves the gate to tests that draw many samples.

## Left to do

- A delete that touches every file, as of one customer, has the whole sample drawn again. Keeping the blocks whose own rows are untouched would be a small change; the second option above is the cure.
- A change of columns reads every footer again, and with column mapping it changes every fingerprint. A digest of only the columns that each file *has* would spare an added column that.
- Each new commit replays the whole log, or reads all the manifests, and an equality delete is joined again when a later one applies to the same file.
- Bitmaps are in the index: 1% of 300 billion rows, scattered, would take 6 GB (calculated).
- Iceberg's initial defaults, `variant`, credentials from a catalog, and signed requests.
