# 150. The cost of a usable estimate

An estimate cost 75 to 127 ns of CPU for each row that it rested on, where an exact scan cost 4. The goal was 15. **It is missed:** the
figures are now 47 to 59 on the reference table, and 33 to 49 on a second one. Under half of that is mapping.

## The setting

One node of four threads, with embedded stores, on a shared machine whose load was 35 to 60 on 32 cores. The reference table had 40 million
`compacted` rows. `bench/orders.py` made the second: 24 million rows in 180 partitions, with NULLs, dates, decimals and long strings. Both
samples were 1/4. A rush is 80 different queries at once. Those that stop at 5% rested on 1.3 to 1.5 million rows each. Every exact answer was
checked against DuckDB's; the estimates of these runs were not. A script drove the queries of `bench/cost.py`, which itself has run only with six analysts.

CPU-ns a row, warm:

| | Before; after, one pair | Before, three later runs | After, in turn with those |
| --- | --- | --- | --- |
| To usable, reference | 63 to 68; 47 | 61, 72, 74 | 59, 59, 57 |
| To usable, orders | 59 to 60; 33 | 48, 66, 71 | 43, 49, 41 |
| To exact, reference | 21.6; 17.9 | 20.2, 18.7, 23.7 | 23.4, 22.8, 23.7 |
| To exact, orders | 22.4; 16.1 | 20.4, 21.6, 22.7 | 20.9, 18.8, 21.7 |
| `late_by_depot` | 5.0 to 6.6; 4.7 to 5.6 | 6.0, 5.3, 6.5 | 7.5, 6.8, 8.2 |

The last column is worse, and is of a later build, which differs in three ways that were not separated. Its exact scans aggregate the sample's
rows a second time, to retire them, and here those are a quarter of the table. It had [the allocator's spare blocks](152-a-node-near-its-budget.md), which were
then removed. And it had no lanes. The code as it now stands was not timed.

## The roofline

This is arithmetic, not a measurement. A row has about three packed columns of two bytes: 0.5 ns at 12 GB/s. Unpacking and selecting them takes
about 4 cycles, finding the group 2, and a count, a sum and two moments 6: about 4 ns at 3 GHz. But a query also has a fixed cost, of 12 ms or more here, which is
9 ns for each of 1.3 million rows. So 15 needs that to shrink too.

| Share of the CPU, after | Reference | Orders |
| --- | --- | --- |
| Mapping: reading, filters and expressions | 13% | 21% |
| Mapping: groups, sums and moments | 13% | 22% |
| Writes to the embedded metadata | 15% | 19% |
| Encoding and decoding pages, mostly of top-k queries | 14% | 1% |
| Merging pages | 8% | 2% |
| Parsing and planning | 6% | 7% |

## Each change by itself

Each was switched off in one running node. The orders' rush is the median of three; its own noise is about 10%.

| Switched off | Orders to usable (34.0) | `late_by_depot` (5.0 to 5.7) |
| --- | --- | --- |
| Filters test packed columns, and only selected rows are unpacked | 35.9 | 8.6 to 9.7 |
| Writers of the embedded metadata sleep on a mutex, rather than spin on the folder's lock | 40.7 | |
| A `CASE` of constants gives a dictionary | 33.0 | 5.7 to 6.3 |
| A rate's moments are its total | 33.7 | |
| Exact float sums in 64-bit limbs | 36.0 | |
| A dictionary's NULLs are found without visiting rows | 33.3 | |
| Four totals for each group, against stalls in runs of one key (lanes) | 34.2 | 4.5 to 4.9 |

Only the first two stand clear of the noise. Lanes were removed: this processor seems not to stall. Moments in one pass from the codes, together with expanding
dictionaries of numbers that seldom repeat, took the rushes from 53 and 36 to 47 and 33, between two builds.

## Wrong guesses

- That the kernels were most of the cost. The profile is flat, with no function above 5%.
- That mapping ahead was a large waste. A job with `--until-error` no longer does it, which saved 2 to 18% of the chunks. Only idle threads map
  ahead, so it should matter more on a calm cluster, where neither the saving nor the wait was measured.

## What is left

- Each write of metadata creates an inode, which took a tenth of the CPU on this ext4. Reusing value files was rejected: a frozen writer could then stamp
  another version as durable. Fewer writes for each job is the way.
- A top-k query records moments of every level for every key.
- Finding groups takes three passes over the rows, and a join's fast path declines keys with NULLs.
- Expressions after the filter still run over a whole block, not a tile.
