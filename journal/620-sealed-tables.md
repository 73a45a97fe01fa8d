# A saved table is a sealed list of files

**The problem.** A saved table was an added table under a private name, so it followed its folder. Testers showed four results: a flipped bit was a
new version, a move dropped a missing file, a lost index was never made again, and a moved or unmounted store failed jobs.

## Where the checksums go

No option but the last was built, and none was timed.

| Option | Verdict |
| --- | --- |
| A stream's seal, inside the Parquet file | It cannot cover an uploaded CSV file, and the migration would rewrite the only copy. |
| One hash for each file, checked at a node's first read | That reads gigabytes for one block, and misses damage after the check. |
| A file of hashes beside each file | Every first read needs a further request, and one more object can be lost. |
| **A hash for each page of 16 to 256 KiB, in one list** | It knows no format, and is checked in `OpenFile`, which every decoder reads through. |

The cost: a read is widened to whole pages and hashed, and one node reads a new table once more to seal it. The list takes about 9 bytes a page, so
9 MiB for the default quota of 256 GiB. Hashing while the parts are written would spare that read, and close the moment between a part's write and its
seal. It needs the hashes to travel with each part and be chosen by epoch; the stored form would stay the same.

## Who is believed

The list is in the index and in `saved/ID/files`, and its digest is in the metadata store. My first plan was "no list, so seal the folder". That repeats
the bug for a copy that lacks both a file and the list. With the digest, a list can be made again and still be checked.

The list names its folder by a key in the store. It also keeps the first path and the files' first fingerprints, only as names: samples and versions are
digests of those, so a move or the migration rebuilds no sample. A plan's output is derived from its draft's id whenever the plan is decoded.

An unlisted file is never read. Failing on one would need a listing for each query, to refuse a right answer.

The migration seals the files of the old index, not those of the folder, and keeps that index's columns. If the index is lost too, it compares the counts
of files, bytes and rows with the table's entry. It passes over a table that differs, so one damaged table does not hold up the others.
