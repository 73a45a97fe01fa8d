# 370. What a large table's indexes take

Three things were left from [index parts](180-index-parts.md) and [zones](181-planning-by-ranges-and-zones.md): a node held 0.66 GB against a goal of 0.5,
a sample's index was plain arrays, and no sample of 2 million blocks had been timed. No stored byte could change, since this build must share a cluster with the last.
All runs were on a shared machine, at a load of 50 to 130.

## The table's index: the goal is still missed

At 16 million blocks the parts are 141 MB in the store, and 264 MB once their outer frames are decompressed. Two nodes were restarted on that index, the builds in turn, three times.

| A node's anonymous memory, MB | |
| --- | --- |
| With no table | 38 to 46 |
| Before | 592 to 751 |
| With a bound on the parts that wait to be decoded | 570 to 719 |
| The same without huge pages, twice; with no table | 398 to 425; 17 |

I guessed that the unbounded queue held all 141 MB. Bounding it gained about 40 MB in the median, which is within the spread. Huge pages are the larger part:
about 200 MB, in a process of over 100 threads. They stay on, since turning them off was not timed here. The mock also flatters the parts themselves,
as before. Smaller statistics need a new format.

## The sample's index

A segment has a pair, of a source and its rows, for each block of the table in each level. At 30 TB that is some 200 million pairs, or 1.7 GB (calculated).
Reading it also made a list of all sources, of over 1 GB more.

| Option | Against |
| --- | --- |
| Page it in the store, and load pages on demand | a new format; and every weight could then fail or wait |
| Keep the stored varints | 5 bytes a pair, and no search |
| **Bit-pack each array as its distance from a line** | a multiplication for each access |

Only the last was built. Sources nearly count up, and a level's counts are nearly equal, so a pair should take about a byte (calculated). The list of sources is folded as it is read.
With 2 million blocks of 128 rows, a node's peak at its start fell from 435–499 MB to 234–333, and its anonymous memory from 212–284 MB to 175–220.
Such small blocks have few pairs. **No sample of 30 TB has been built**, and its index, about 1.5 GB as stored, is still fetched as one blob.

## The CPU to a first estimate

The last release, on the same 256 million rows with a sample of 1/28; CPU-ms, medians of five, by a clock that ticks every 10 ms. The larger sample took 1,955 CPU-s to build.

| Blocks | `late_by_depot` | `storm_week` | `top_customers` | by day | one depot | large charges |
| --- | --- | --- | --- | --- | --- | --- |
| 8,000 | 50 | 40 | 40 | 30 | 40 | 20 |
| 2 million | 50 | 50 | 40 | 30 | 20 | 20 |

That is within the goal of 1.5 times. The costliest single run took 190 ms, against 90.
