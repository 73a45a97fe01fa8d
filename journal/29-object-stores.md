# Reading and writing object stores

**The problem.** A block takes a thread about 2.5 ms, and a request to S3 about 30 ms. A block needs its file's footer
and then its columns, so a thread that read as it does from disk would be idle 96% of the time, and every job on the
node would wait behind it.

All figures are from `make bench-stores`, on a machine with 32 cores and a load of 125 to 195, with SeaweedFS and a
Python proxy that adds 30 ms competing for those cores. They are upper bounds, and have not been taken on a quiet machine.

## Fetching

A job offers the pool a chunk only once its block is in the cache. Up to 24 blocks a thread are on their way, in the
planned order, and jobs take turns. Chunks still start in that order, so what is in a cut does not depend on what was
quick to fetch. Planning, whose pilot reads a block, runs beside the pool.

`late_by_depot` on 60 million rows, four nodes of two threads, medians of five runs (best to worst):

| | First estimate | Usable | Nodes' CPU for the whole job |
| --- | --- | --- | --- |
| First version (`dfbeb07`): local files | 115 ms | 225 (170 to 357) | 1.31 s |
| cold | 1,357 | 2,262 (1,757 to 2,714) | 2.56 |
| warm | 169 | 275 (245 to 535) | 1.39 |
| As it is: local files | 185 | 526 (389 to 751) | 1.67 |
| cold | 1,455 | 2,360 (1,558 to 3,609) | 3.26 |
| warm | 256 | 592 (244 to 723) | 1.54 |
| The same, at a raised priority: local files | 166 | 421 (231 to 1,143) | 1.41 |
| cold | 777 | 1,187 (1,071 to 1,371) | 2.48 |
| warm | 121 | 411 (237 to 730) | 1.32 |

A warm cache costs what local files do, within the noise. Cold, the chain is about five round trips, or 150 ms, so most
of the wait is something else. Raising the priority halved it, which points at the starved server and proxy.

The first version asked for the first 512 blocks at once, and hedged any request that took twice the usual time. With a
busy store, that is every request of the first burst. Now the burst is 128 blocks, and there is one early hedge for ten
answers. The load rose between the two runs, so **the table does not show whether that helped**.

## Footers

We expected to move what a reader needs into the index, in pages that are loaded on demand. It does not pay. A sample is
spread over the whole table, so each of its blocks would be in another page: one request either way. Held whole, the
places of the columns of 30 TB would take over half a gigabyte on every node. So a node reads the footer of just the
files whose blocks it maps, as part of the fetch, in one request for the last 64 KiB, and caches it like any range.

## The cache

One file for each range, named by a digest of the address, the tag and the range, and ended by a checksum that is seeded
with that digest. Any damage is then a miss, so there is no journal, no sync and no recovery. `quick_cache` chooses what
to evict, and makes jobs that want one range share one request. We passed over `foyer` without measuring it: our reads
are blocking calls from compute threads, and a fetch must be sure that its bytes were kept.

## Placement

Checked, and found wanting twice. The number of maps followed the number of nodes, so one node's death gave every block
another map; it is now a power of two. And a block's map follows its number, so dropping a log's oldest
files moved every block. A refresh now numbers the blocks so that the most keep their numbers. Files that are added in
the middle of a table still move the smaller side.

## Output without a rename

| Option | Why not |
| --- | --- |
| Write parts in place, and `_SUCCESS` last | A zombie's part can land in the target. |
| Leave multipart uploads open, and complete them at the commit | A part's name must be known when it is begun; the library cannot list those that were abandoned; HDFS has none. |
| **Drafts beside the target, a committed list, then copies by the store** | Each byte is copied once more, inside the store. |

So a reader that ignores `_SUCCESS` can see some of the right parts, but never a wrong one.
