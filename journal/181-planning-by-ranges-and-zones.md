# 181. Planning by ranges and zones

## The problem

A plan and its first estimate passed over every block about ten times: to prune, to weigh, to match the sample, and to bound
the aggregates' arguments. Each new version also matched every block to the sample's segments again.

## The design

- Sets of blocks are ranges, and weights come from running totals.
- Past 131,072 blocks, planners and estimators see *zones* of 1,024. The planner opens at most 32: all that survive, or else
  the ends of each stretch, so a range of time is still exact. Mappers prune the rest, a zone at a time. I also considered
  giving each query the blocks' own statistics when it needs few, but that decodes them for every query on every node.
- The estimator treats the needed blocks of a zone as alike. It takes no extreme blocks first, so its bounds include them, and
  it has no strata if under 64 zones are needed. A zone's bounds say nothing of how its blocks differ: no rule may conclude
  from them that a block is mixed.
- A segment keeps running totals by its own numbers for its sources, which hold for every version. A version needs only the
  stretches that map those to its blocks, found a file at a time. Rows in a level are in source order, so a range's weight
  takes two searches, and a sample with fewer levels needs no array of its own.
- A segment's files are indexed 128 at a time, and no longer one by one. That was not timed.
- A segment serves a folder of Parquet that has gained columns, since those are null in all its sources. A log's new column
  may already be in old files, and text may be read anew, so those tables still rebuild.

## Measurements

The setting is that of [journal 180](180-index-parts.md). These changes were measured only together.

The nodes' CPU seconds to a first estimate, for the same 64 million rows with a 1/28 sample; medians of five. The sample of 2
million blocks was too costly to build on the shared machine.

| Query | Before: 8,000 blocks | 496,000 | After: 8,000 | 496,000 |
| --- | --- | --- | --- | --- |
| `late_by_depot` | 0.13 | 0.27 | 0.13 | 0.10 |
| `storm_week` | 0.15 | 0.40 | 0.17 | 0.15 |
| `top_customers` | 0.09 | 0.20 | 0.10 | 0.09 |
| by day | 0.08 | 0.19 | 0.07 | 0.09 |
| one depot | 0.05 | 0.13 | 0.07 | 0.07 |

With no sample, seconds to `started`, and to a first estimate from cold blocks:

| Query | 2 million blocks: before | after | 16 million: after |
| --- | --- | --- | --- |
| `late_by_depot` | 0.19; 2.0 | 0.058; 0.68 | 0.033; 0.62 |
| `storm_week` | 0.065; 1.1 | 0.059; 0.25 | 0.033; 0.27 |
| by day | 0.10; 1.4 | 0.051; 0.46 | 0.035; 0.30 |
| one depot | 0.055; 0.37 | 0.030; 0.11 | 0.016; 0.10 |
| `charge > 1000` | 0.023; 0.04 | 0.026; 0.09 | 0.012; 0.02 |

At 16 million blocks no query was refused, and the slowest start of 30 took 0.16 s. The store got 73 listing requests during
those 30 queries, where listing the table once takes 250. At 2 million blocks it got none. I did not find who sent them.

## What is left

- **A segment's index is still one blob, loaded whole.** It has a pair for each source of each row group, and checksums for each
  column. At 30 TB that is gigabytes on every node (calculated), and more for a denser sample. It should be paged like statistics.
- Building a sample costs about 1 ms for each block, however small, and its plan and pilot pass over all blocks.
- Receipts, tables that skip bad records, and unions of text with Parquet pass over all blocks.
- A sample's rows from blocks that only mappers prune do reach the filter. One that is no plain comparison could fail on them,
  where the same query without a sample would not.
- **No honesty gate covers zones.** A test of estimates by day on 135,000 blocks did not finish 20 seeds in 150 s. It passes with
  five, which is too few for a gate. Made-up zones in the estimator's unit tests would be cheaper. No test samples so many blocks.
  In one run of all 20 seeds, 238 of 240 intervals held the truth. A sample of 133,000 blocks was tried once, and gave exact answers.
