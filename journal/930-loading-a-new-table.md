# 930. Loading a new table

**None of the code of entries 930 to 932 has been compiled, tested or timed.** The machine was taken by the full suite when it was ready. It was only read again, and formatted
before a few last edits. So every figure here is of the build *before* it, and what the manual and `changelog.d/samples.md` say of it is intended, not shown.

## Where the time went

One core, 180 million `compacted` rows (3.3 GB), 2.4 GiB of memory, 1.2 GiB of cache, `--sample 1/28`, and SeaweedFS in memory, 30 ms away. That is three fifths of one core's share of
30 TB. One run each, at a load of 50 to 80 on 32 cores. The main query and two lookups equalled DuckDB's answers after the idle run. The analysts' answers were not checked.

| Idle | Elapsed s | CPU s | CPU ns a row | Fetched MB |
| --- | --- | --- | --- | --- |
| Rows | 43 | 25 | 139 | 3,451 |
| The survey of ids | 4 | 3 | | 180 |
| `shipment_id` | 90 | 61 | 337 | 2,530 |
| `customer_id` | 56 | 42 | 233 | 2,353 |
| All | 192 | 131 | 727 | 8,514 |

Beside 20 analysts who pause 20 s on average, and stop at a usable answer, the first sample took **206 s**. Of 104 asks, 24 were refused and 27 waited over 20 s.
By the end of that run, builds had had 38 s of the compute thread, and queries 234.

A profile of all three builds, on 60 million rows: zstd's main loop 14%; **the census's hash map of each block's keys, with SipHash, 14%**; comparison sorts about 6%; hashing keys 3%.
I had expected the pieces and Parquet's encoders to lead, as in [84](84-a-denser-and-cheaper-sample.md). None of their functions reached 1%.

## What was written

| Change | Why |
| --- | --- |
| A block's key ranks are radix-sorted once, for the census and the lists | It replaces that map and a sort. The key is no longer decoded twice. |
| A reducer uploads up to 16 files or 8 MiB while it goes on; buckets of lists are four times as large | It waited for each of up to 1,024 PUTs. |
| One job makes a segment for every sample that needs the same blocks | Both ids share a pass, and new files are read once for all three. |
| A segment may have over 200 reducers, with 4 GiB of the table for each | Each block sends each a tally, so a small table should not. Equal tallies are added up once. |
| A floor of 60% while a query of the table runs on the node without a sample | At 15% the build prolongs the overload. A table that nobody asks about takes no more than before. |
| A first sample of over 1 GiB a thread is built as its last quarter, the one before, and the rest | Queries of recent days can start from it sooner, and a finished part stays. |

**Each segment has partitions of its own.** A reducer then has one writer, as before, and no stored form changes. A waiting record *joins* a build by taking its job's id, just before the submit.
It finds its files by its design's place in the plan, and starts again if that is not there. If a shared build fails, its first sample is tried once more alone.

## Options not taken, on paper

| Option | Why not |
| --- | --- |
| A new table's three samples in one pass | A job's segments are attached together, so the rows, which queries wait for, would come perhaps twice as late. Attaching one segment early would allow it. |
| The first pass puts the ids' rows aside on the node's disk | A cache smaller than the table would evict them, and one that holds the table already spares the second fetch. |
| Sharing a build that merges segments | A plan pins one sample. Those builds go alone. |
| More parts, or parts for small tables | Each build has a tail, which was 29 s on 400 machines, and each segment adds blocks to every opening. |

## What remains

1. Compile, format and lint. Run the unit tests of `sample`, `sample_shuffle` and `scheduling`; `tests/sql/test_{id_samples,awaited_samples,lookups,samples,key_samples,changing_samples}.py`;
   and the faults of samples, the upgrades and the stored samples. No test yet strikes a shared build, or has one fail.
2. Time each change by itself against the table above. The floor of 60% and the three parts are guesses, and the floor may raise refusals while it lasts.
3. A new table is still decoded twice, and fetched twice if the cache cannot hold it. Its build packs nothing.
4. The floor is of CPU only. The build's fetches still take equal turns with other scans', and go behind openings'.
5. Segments of one build share a folder, so one's files stay until all are unwanted. Progress starts again at each part.
6. A query of the whole table has no sample until the last part, so the 31 s on 400 machines improve only as far as the build does.
