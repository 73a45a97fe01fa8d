# 172. Intervals for values of several groups

A share of a total, a change from last week and a moving average were scaled, but had no intervals. A sum of depots' counts by region was not even
scaled: it showed 52,053 of 703,122.

## Options

| Mechanism | For | Against |
| --- | --- | --- |
| A rule for each form | the narrowest intervals | no end of rules |
| Run the upper plan on the 64 random groups | sees correlations between groups | up to 64 observations for each group and level; no room for unseen rows; not built |
| **Run it on replicates of the groups' margins** | no change to mappers; skew, room and narrowing come with the margins | only where groups are independent |

Groups of a sample of rows are independent if each row is in one. A replicate takes every margin to one of its limits, with signs from a Hadamard matrix.

How many? In a simulation of 30 counts, with random signs and 1,500 samples, the % of intervals that held in the worst cell:

| Replicates | Share | Growth | Moving average | z-score |
| --- | --- | --- | --- | --- |
| 8 | 92 | 36 | 62 | 89 |
| 16 | 94 | 87 | 90 | 91 |
| 32 | 94 | 89 | 90 | 90 |
| 64 | 94 | 93 | 92 | 94 |

Each replicate runs the upper plan, so I chose 32, balanced their signs, and widened by 10%.

Through the binary, over 20 samples, 96.7% to 100% of first intervals held in six forms, and none was far off. Sums of sums are the most cautious, since
each inner group brings its own room for unseen rows.

## What must have none

- **Anything that counts groups.** A sample can lack any number of small ones: 20 rows with wrong dates would cut a "daily mean" by 40%. So a second
  aggregate is scaled only if it sums totals. A window's frame has the same weakness. It gets intervals all the same, unless dropping the rare groups
  that were seen moves it, and the manual states the assumption.
- **The greatest of many estimates.** Among 500 equal groups it is about three standard errors too high, and replicates move it by only two.
- **A window over groups that `HAVING` or a `LIMIT` chose by their estimates**, for the same reason. I missed this, and a second reader found it.

## Left to do

Of the 20 everyday statements that lacked intervals, four now have all of theirs at 1.6% read, and a fifth has some. Eleven of the others need samples of keys.
Two aggregates of the sampled table that are joined still read one side whole first. They need one scan that feeds both. Correlated groups
(grouping sets, samples of keys, blocks) could use the same machinery, with one sign for each random group in place of one for each margin.
