# 870. Scans that read less

The setting serves 870 to 872: 40 million `compacted` scans in the page cache, one node, and a Zen 5 whose load was 50 to 150 on 32 cores.
Figures are CPU seconds, and vary by a third, so builds took turns. The old build is the release; the new one is incremental.

## Where the time went

| The release, with no sample | Firstlight | DuckDB | |
| --- | --- | --- | --- |
| The main query, cold | 1.2 to 1.4 | 1.2 to 1.4 | zstd about half; the library's dictionary decoder 6%; reading 7%; zstd's contexts up to 5% |
| The same from the cache | 0.10 to 0.13 | 0.78, from its own tables | No function over 9%; the network's threads a quarter |
| 40 of the analysts' questions, from the cache | 4.4 to 5.4 | 15.4 | No function over 5% |
| `SELECT * … ORDER BY charge DESC, … LIMIT 10` | 2.0 | 0.02 | Decoding text 43%; comparing rows 30% |
| Thirty sums of a column plus constants | 1.4 to 2.3 | 0.03 | A checked addition and a pass for each |

So ordinary cached queries had no kernel left that was worth rewriting, and were not changed. ClickHouse, which may be the better peer, was not run.

## The changes

| Each by itself; the worst of three | Before | After |
| --- | --- | --- |
| One zstd context for each thread, and large dictionaries of numbers read once: the main query, cold | 1.43 | 1.02 |
| A bound from a sample of each batch, tested on the first key's dictionary: the top rows, cached (two runs) | 2.03 | 0.18 |
| The filter's columns first: a lookup that no bounds can prune, from S3, on one core | 4.8, and 654 MB | 2.3, and 299 MB |

The main query from the cache took 0.12 to 0.13 against 0.10 to 0.12. Its path gained only a counter, so the build is the likelier cause, but that was not shown.

**Filters first, by blocks.** Skipping pages would spare little, since a column of a block is a few frames of zstd. A block with a row has its filter run twice.
So a scan starts as before, and changes only once it has seen empty blocks. A repeated lookup may therefore fetch columns that the first did not.

## What stands in the way

- A chunk's page may depend only on its block. So one block's top rows cannot bound another's, which is how DuckDB skips nearly all of them.
- Sums plus constants need an algebraic rewrite that keeps overflow an error. It was not written.
