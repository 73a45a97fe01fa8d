# 871. Packing after the first read

A column from an object store was kept as fetched bytes, decoded again by the second scan, and only then packed. The two forms then evicted each other.

| Option | Verdict |
| --- | --- |
| Pack on the query's thread | Not run again: an earlier attempt doubled a cold scan |
| Pack at idle priority | Not built: a scan that keeps its core busy would pack nothing |
| Delete the bytes once they are packed | Not built: packed files serve one build, so an upgrade would fetch everything again |
| **The disk's writers pack, through a bounded queue; the bytes are the first to be evicted** | Chosen. Local files are still packed on their second read. |

One core, 1,200 MiB, and S3 30 ms away, in the setting of [870](870-scans-that-read-less.md). CPU seconds of the main query, and the megabytes fetched:

| | Runs | Before | After |
| --- | --- | --- | --- |
| The first scan | 3 | 1.6 to 2.2 | **2.0 to 2.6** |
| The second | 3 | 1.5 to 2.0 | 0.22 to 0.33 |
| The second and third, with a cache that holds one form but not both | 1 | 120 MB; 34 MB | none |
| `--cache 0`, with 2 GiB: elapsed | 1 | 24.1 s, and 678 MB | 3.9 s, and 315 MB |

**The first scan costs 20% to 30% more CPU**, and two scans cost a quarter less. The files were in the page cache, which flatters the second scan.

With `--cache 0`, reading ahead threw its bytes away, and each compute thread fetched them again, a block at a time. They now wait in a sixteenth of the memory.
Many jobs at once can still overrun that.

## Not done

It was not run at 300 million rows. There is still a file for each column of each block, which compute threads read themselves. `foyer` and FSST were not tried.
