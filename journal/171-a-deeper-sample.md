# 171. A deeper sample

[Narrowing](170-narrowing.md) goes with the square root of the unread share, so it does little for the wait: a question that ideally needs 8% of
a table is usable at 65% with a sample of 1/28. One question in ten outran the sample on tables of 0.6 to 2.5 billion rows.

## Options

Both tables are from a study of commit 0d75ffb4. From its simulation of 600 million rows, the % read until usable, for four questions whose ideals are 8, 17, 28 and 40:

| Method | `compacted` | `by_depot` | `in_order` |
| --- | --- | --- | --- |
| Narrowing, in random order | 65, 94, 100, 100 | 85, 90, 92, 92 | 65, 92, 100, 100 |
| The neediest of 16 key ranges first | 15, 31, 40, 48 | 33, 43, 46, 51 | 65, 92, 100, 100 |
| The blocks with most sampled variance first | 17, 29, 38, 50 | 26, 39, 40, 47 | 69, 90, 100, 100 |

The last is dishonest: for one customer, no interval held. Key ranges cost no storage, but help only if the table is clustered by the group's key,
and their order must be fixed in the plan, before any estimate exists. They were only simulated then, and [were built later](244-the-neediest-blocks-first.md).

| A deeper sample of 100 million rows | 1/28 | 1/9 | 1/2 |
| --- | --- | --- | --- |
| Storage | 4.7% | 14% | 59% |
| Build, CPU-seconds | 11 | 18 | 40 |

At 1/2, the questions that had frozen were usable at 1.65 times their ideal on any layout. Exact answers took 27 to 49% more, since every job read every level.

## Measured with a choice of levels

20 questions on 40 million `compacted` rows, every answer checked, on a shared machine. All but the first build were only lightly optimised.

| Default | Mean % read until usable | Usable before exact | CPU against `--blocking`, three runs |
| --- | --- | --- | --- |
| Before: 1/9, frozen | 48 | 11 | 1.60, 1.48, 1.42 |
| 1/28, narrowing | 56 | 12 | 1.51, 1.28, 1.39 |
| 1/2, and 8,000 rows for each group | 25 | 20 | 1.97, 2.12, 2.05 |
| 1/4, and rows by the planning sample's variances | 32 | 19 | 1.80, 1.71, 1.86 |
| **The same, with short scans stopping at 1/8** | 37 | 18 | 1.86, 1.62, 1.52 |

I first chose 1/2, and that was wrong: a sampled row costs about two plain ones, so half of the rows take as long as the exact answer. The goal of 1.15
is missed even at 1/28, where the old build misses it too. I took no profile. The first suspect is the copy that drops sampled rows from each block.

## Choice

The default is up to 1/4 within 32 GB, and each job takes only the levels that it needs (`planning/depth.rs`). At 30 TB it is still 1/28, within 6%
of the bytes, which for 2 trillion rows is 71 billion rows in 20 levels. Text, streams and samples by key keep 1/9: their levels cannot be left out, or are
rewritten all day. So do tables of under 34 million rows.

A filter that needs less of the table than of the sample used to drop the whole sample, so a denser one made `depot = 'D003'` 60 times wider. It now drops top levels.

**A check that had stopped checking.** Planning by ranges came to weigh only the needed rows of the sample's blocks. Those are always fewer than the
table's, so no level was ever dropped for a narrow filter: a query of an eighth of the blocks read a sample of a fifth of the table first.
`test_a_samples_build_tells_which_floats_have_no_nan` showed it. The first guess, a tie between the lowest level and that eighth, was wrong: a
larger level failed too. Whole blocks are weighed again. The gain in time was not measured.

**A cap for short scans, removed.** Scans of under 17 million rows were held to 1/8 of the table, to spare their exact answers. `storm_week` on 24 million rows
was then usable early in none of 20 runs.
