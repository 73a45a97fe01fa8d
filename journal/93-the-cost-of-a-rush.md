# 93. Where a rush's time goes, once there is a sample

With the first sample, the slowest of 80 queries waited 2 to 4 s, against a goal of about 0.8 s. While they wait, the
cores are full. So the wait is the processor time that all 80 need to become usable, divided by the cores, and the work was
to make that smaller.

The profiles below are of 600 million `compacted` rows, four nodes, and one set of 80 queries that each stop once usable.
The machine was busy, so they give processor seconds, from warm runs; [Performance](../docs/performance.md) has wall times
from a quiet one.

| Step | Processor seconds |
| --- | --- |
| A sample of 1/8 rather than 1/32, so that fewer queries outrun it | 36, 37, 41 |
| Each block's mask of unsampled rows is cached, not hashed again (`b9ebf37`) | 35, 39, 49 |
| The filter is decided block by block, and comparisons copy nothing (`6beecfc`) | 27, 29 |
| Moments are added four at a time (`0ce0994`), and [jobs are paced by their answers](77-pacing-a-job-by-its-answers.md) | 19, 20, 20 |
| The default of 1/9, with extreme rows, and fewer levels for many groups (`e9b67fb`) | 20, 20, 22 |

**Wrong guesses.** Entry 76 suspected the hashing of every row. Caching it showed no gain in a rush, where few of the
table's own blocks are read. The filter was not suspected at all: DataFusion's short-circuit `AND` copied every column
between two comparisons and scattered the outcome back, which was 8% of the profile.

## What is left of a warm rush

| Share | What |
| --- | --- |
| 31% | Reading and filtering blocks, half of it in the sample and half in the table's own |
| 18% | Grouping, with 3% for moments |
| 23% | Merging, encoding and decoding state |
| 16% | Evaluating estimates, most of it in merging and ranking the state |
| 2% | Planning and compiling |

The third and fourth lines are nearly all in functions that only large state exercises, and eight of the 80 queries are top-k
queries on many keys.

## Why the slowest query is slow

About ten of the 80 ask for 500 groups, or a flat top-k, over a few days and a filter. They need 16 to 60% of their rows,
and the sample may hold an eighth at most. On a sorted table nothing after the sample helps them, so they are usable only at
the end. Their blocks are seldom in the cache. In a rush on cold nodes, which took 48 processor seconds, **48% of the time went
to decoding the table's own blocks**, and 12% to decoding the sample's.

| Attempt | Outcome |
| --- | --- |
| The densest sample that the size limit allows | Taken ([84](84-a-denser-and-cheaper-sample.md)). Those that needed 3 to 11% now end in the sample. |
| Cache a column at its first miss while eight or more jobs run (`ccbac7f`) | Taken, to save the second decoding. A cold rush took 48 s before and 49 s after, one run each, so **it has shown no gain**. |
| Count the blocks that have been read exactly, and estimate only the rest from the sample | Not built. By calculation, a query that needs 18% would be usable after about 40% of its blocks instead of 100%. It must group each block's sampled rows a second time, which every exact answer would pay for. |

The same queries explain the miss with four times the rows: the five slowest of 160 were all usable only at 100%, which is four
times as many blocks, while the median wait did not move.

## One query alone

A usable `late_by_depot` takes three estimates: at 0.1%, at 1.4%, which is just short of its ideal, and at 2.8%. From the cache of columns that is
about 50 ms. The benchmark times the second read of a new sample, which took twice that in a profile on a busy machine: **78% of it was decoding the
sample** and checking its checksums, and 5% was grouping. [Pacing](77-pacing-a-job-by-its-answers.md) cut the rows read from 17 to 36 million to
17, and [the opening](78-where-a-job-opens.md) removed a write before the first estimate. But the old pipeline mapped while it waited for answers, so
the wait did not fall. Decoding the lowest levels when a sample is attached is the next thing to try.

## The exact answer

With a sample, the exact `storm_week` takes about 1.4 times the processor time. In its profile, 23% is copying columns to
drop the sampled rows, where no filter would have copied them, and 9% is moments. Gathering by index rather than run by
run (`6beecfc`) is in that figure, and [the rescan](92-two-ways-to-finish.md) avoids the copy but breaks a promise. The next thing to
try is to cache the table's columns with the sampled rows already removed.

`top_customers` took 2.4 times as long with a sample of 1/8. Each of two million keys carried 64 bytes of moments for each
level, beside 36 bytes of state, and every estimate merged them again. The lowest levels of a sample are themselves a sample,
so a query with over 260,000 groups now starts with only enough of them for 8 million rows or 1/64 of its rows. Its
processor time fell from 1.5 times that without a sample to about 1.17. The price: on a table that is sorted by its key, its
estimate stops improving sooner. With `--until-error` it takes the whole sample.

## Fixed costs

A rush on only 8 million rows costs 0.11 processor seconds a query, to the exact answer. Half of that is mapping, and planning
and compiling are about 8%. So on four nodes, fixed costs are not yet the limit.

They were with 200,000 files. The first estimate of a query by day took 132 ms there, and 23 ms with 200 files. Four passes
over the index went: proving the filter for every block, choosing a take-all stratum and early strata (which a sample makes
needless), listing skipped blocks, and probing every block for tails, which now takes 8,192 stretches. On a quiet machine of
eight cores, with 100 million rows either way, as the medians of three series of 15 runs:

| Milliseconds to the first estimate | 200 files | 200,000 files |
| --- | --- | --- |
| By service | 23, 20, 18 | 26, 24, 25 |
| By day, with a filter on time | 26, 26, 22 | 30, 26, 30 |

The 4 ms that remain are in planning, which still prunes and lists the blocks in one pass each. That is linear, so 30 TB in
1.6 million blocks would add some 35 ms. A second level of statistics would remove it.

## Afterwards: other queries, fewer cores and more rows

The figures above did not hold beside the reference runs. With new queries on eight cores, the slowest of 80 took 1.5 to 6.7 times the
goal at 600 million rows, and up to 17 times at 1.1 billion (101 s, on `by_depot`). [Performance](120-earlier-measurements.md#a-smaller-machine-and-a-larger-table)
has every run. It was a wrong guess that a denser sample had nearly closed the gap: it moved the point at which a query outruns the sample, and
the limit of 2 GB moves that point back as the table grows. Past it, a query on a sorted table waits for its exact answer, behind the other 79.

Two things to try, neither built: an estimate that takes the blocks that were read exactly, and the sample's rows for the unread blocks only, so that
its intervals narrow all the way; and keeping a job that is not yet usable ahead of those that are, however long it has run.
