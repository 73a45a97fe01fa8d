# 350. A census of the keys, for a table with no sample

`firstlight sql --table` was never usable for the main job. At 99% read, a depot's rate of 4.0% had the interval 2% to 51%, since one unread block could be all that depot's.

## Options

| Option | Why it was or was not taken |
| --- | --- |
| The index's bounds | [They cannot tell](173-what-has-no-interval-yet.md). Nor can a distinct count: a block with one row of each other depot has all 500. |
| A column chunk's compressed size | By reasoning, and not tried. Half of a bit-packed block can be one depot with little change in size, and a small depot needs a bound near 1%. |
| Build a sample first | That reads every column, and so takes longer than the exact answer. |
| Count the keys while indexing | It puts off the first estimate, cannot know the filter, and changes a stored format. |
| Count the keys on the reducer, in the background | One thread, and one cut would no longer give one estimate. |
| **Let early chunks count later blocks** | Taken. |

Entry 173 dismissed reading the keys as "much of such a query's cost". That was a wrong guess. On 40 million cold rows, less the command's start, the keys and
the filter took 0.15 CPU seconds, and the whole query 0.78. The two columns of times are most of it.

A counted block is one more observation with an empty state, as [retired rows](170-narrowing.md) are. So the protocol, receipts and exact state are untouched. Observations merge
only by addition, so a group's greatest count in a block is kept as a sum of 32nd powers. The census also gives exact sizes, and shows groups that no block read so far has.

The plan has no flag for it, since that would be a new stored format. So each node decides from the plan, by a crude cost for each column's type, and not from a measurement.

## Results

`make bench NAME=first-try`, on 600 million `in_order` rows and 32 cores, with four seeds and every answer checked. The host was short of processor time during this part, so its seconds are noisy.

| | Usable at | Seconds until usable | Seconds until exact | CPU seconds |
| --- | --- | --- | --- | --- |
| With a census | 14.6%, 14.7%, 10.3%, 14.7% | 0.98, 0.70, 0.65, 0.72 | 1.87, 1.43, 1.36, 1.38 | 29.0, 27.5, 27.7, 28.2 |
| `--blocking` | | | 1.51, 1.27, 1.27, 0.83 | 23.0, 21.3, 21.4, 19.6 |

The goal was 25%. **Coverage flatters this**, since it leaves the census out: in time, the usable estimate comes about halfway to the exact answer. That answer takes 1.26 to 1.44 times the CPU of `--blocking`.
On 40 million rows it was usable at 55% to 70%.

Those estimates' intervals held 99.0% of the time. Over 20 seeds, 99.1% to 100% held on tables with one odd block, a sorted quarter or a group in one block, and none was far off.

## What went wrong, and what is left

- The cache admits a column on its second miss, so a census would have every job pack its keys. Fresh pages were 19% of a profile. The census now bypasses the cache; that gain was not measured alone.
- A sum with a heavy tail stays wide, since each unseen row may be at the bound. So does any group of a table that is sorted by the key. Both still need a sample.
- A plain count by key gets no census, which would be the whole query.
- On a cluster, a chunk counts blocks that belong to other nodes. That was tested on four local nodes, and never in an object store.
