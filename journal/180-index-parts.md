# 180. Index parts

## The problem

An index was one flat array of blocks, with Arrow arrays of statistics. At 30 TB, which is 250,000 files and 16 million
blocks, a node held 4.9 GB and took 10 s to load it, and `table add` peaked at 18 GB. One new file made every node load it
all again.

## Options

| Option | For | Against |
| --- | --- | --- |
| Parts that a node loads on demand | the least memory for narrow queries | Placement scatters a scan, so a node's 40,000 blocks touch every part anyway. Every use of a block's weight could fail or wait, and nodes must agree on pruning to plan alike. A new time range would need the store. |
| Parts mapped from the node's disk | no limit on size | A bad disk ends the process. The memory is only counted elsewhere. |
| **Parts that stay in memory, compressed** | nothing can fail after loading | memory still grows with the table |

Only the last was built; the others were dropped on paper.

- Parts end where a hash of a file's name says, at 4,096 to 16,384 blocks. A refresh cuts where a fresh index would, and reuses
  a part whose files are the same without decoding it. A table of one part is still one blob.
- Blocks are run-length encoded, with running totals. Statistics are in zstd pages of 1,024 blocks, split into byte planes.
- A part has its columns by name, and one that it lacks is null. So a new column rewrites no part.
- Indexing compresses each batch of 32 files at once, which bounds its peak.
- A stream's table, and a sample's files, are lists of the parts of their pieces, and copy no statistics.
- A flat index of an earlier release is cut into parts as it is loaded, at its old cost in memory. Its next version has parts.
- A node loads large indexes before it joins, and never evicts their current versions.

## Measurements

`make bench NAME=large-table`: two nodes of two threads and the mock store on four cores, of a machine whose load was 50 to 170.
The new build had its `sql` and `node` crates only lightly optimised, and the old one fully. Each figure is from one run, and
the builds did not take turns. The old build does not fit in the memory that I had at full size, so those figures are earlier ones.

| | 2 million blocks: before | after | 16 million: before | after |
| --- | --- | --- | --- | --- |
| `table add`: CPU-s; peak | 46; 4.2 GB | 46; 1.3 GB | 503; 18.4 GB | 361; 1.97 GB (another run: 2.01) |
| Stored index | 72 MB | 19 MB | 442 MB | 143 MB |
| A restart, until every node has answered | | | 10 s | 0.7 s |
| The whole process, then | | | 4.9 GB | 0.66 and 0.69 GB, of which 0.09 is an idle node |
| One new file: stored | 71 MB | under 0.05 MB | all | 0.11 MB |
| The slowest lookup meanwhile; before | 2.05 s; 0.16 | 0.30 s; 0.11 | seconds | 0.18 s; 0.06 |
| Cached columns lost | | 0 | all | 0 |

**The mock flatters the size.** Only its times differ between files, so it takes 9 bytes a block. A generated table of 2,048
blocks of 4,000 rows, which all differ, took 46 bytes a block, against 59 before. At that rate 30 TB takes 0.74 GB. So the goal
of 0.5 GB is missed either way.

## Wrong guesses

- I first decoded parts on many threads, and a node then had 0.9 to 1.1 GB. A node with a 1.5 MB index had 204 MB with huge
  pages and 46 MB without: each thread takes huge pages of its own. Decoding on one thread gave 0.66 to 0.69 GB. I did not
  measure how much of the rest is the allocator's.
- Merging a page's float bounds could mark a maximum as sure when only the minimum was unknown. Both ends now carry the mark.

## What is left

- Delta-coded bounds, or rounding them outward, should shrink real statistics. Byte planes were not measured by themselves.
- A check that finds a new file takes the first member 4 to 5 s at 250,000 files, listing included. It passes over all files
  several times, though over no blocks.
- Adding a table again stores every part again, since that is the remedy for a lost one.
- The blocks of one large row group still go to different nodes.
