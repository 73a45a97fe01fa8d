# 600. Where rows go that may go anywhere

[Two attempts at one chunk gave different slices](bugs/jobs-rerun-places-rows-by-position.md). A mapper divided its *free* rows, which are only stored or have a NULL key,
among the partitions by their positions. Operators keep no order across batches, and a block's batches depend on where it is read. The options that lost were weighed, not built, and no cost was measured.

| Option | Trouble |
| --- | --- |
| Give a sample's block the same batches from both sources | It mends one route. Every reader and every operator would have to keep a rule that nothing checks. |
| Place a row by a hash of its values | It hashes and copies every column of every stored row, and a chunk of few different rows is spread unevenly. |
| Send all of a chunk's free rows to one partition | The first choice. But a stage allows each partition only twice its share of what one node may hold, so one large `.gz` file would have had queries refused. |
| **That for a small chunk; a large one is sorted by all its columns, and then divided** | The sort, for tables of under two chunks a partition, and for chunks of over a million free rows. |

The choice between the two must itself be the same in each attempt. It goes by the chunk's weight and its count of rows. Bytes would not do: Arrow may keep any text under a NULL.

## The other places that go by position or by batch

These were read, and left alone.

| Place | Why a second attempt does no harm |
| --- | --- |
| A stage's free rows | They stay in its own partition. |
| A stage's scan takes every nth block | The list follows from the plan and the pinned index. |
| Top-k, in a mapper or before a broadcast; ties in a window | They are ordered by every column. |
| The sample of a distributed sort | It takes the first groups by hash. |
| Salts within a bucket; the build side of a partitioned join | Neither moves a row to another partition. |
| The leading rows of a ranked window | Which rows are dropped early depends on their order, but none of them could pass the filter on the rank. |
| A key list that is given up for its size | It only drops rows that the join would. |

The last three can give different *slices* for the same answer. A digest of slices must ignore salts, and the other two must first be made independent of order and of pages.

A Python mapper of batches sees a stream's chunk [cut differently from memory and from the table](bugs/programs-batches-differ-on-a-rerun.md). Its digest fails the job, so no answer is wrong.
