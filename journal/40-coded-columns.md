# Keeping Parquet's dictionaries

**The problem.** In a rush, the slowest wait is all the analysts' work divided by the cores, so it falls only if a block
costs less. [18](18-scheduling.md) left decoding at half of a block's cost, and a cache that held 8 or 16 bytes a value.
But seven of the ten reference columns are stored as a dictionary of a few thousand entries, as most columns of most logs are.
The library widens every code to its value, except for strings.

**What we chose.** Such a column stays as its entries and a 16-bit code for each row, from the page to the aggregate.

| Step | On entries | On each row |
| --- | --- | --- |
| A condition, or any function of one column | DataFusion's own expression | one look-up, or none until it is needed |
| A join to a table with unique keys | the probe | nothing: the new columns borrow the key's codes |
| Grouping | hashing and interning | two look-ups |
| An exact sum of floats | splitting into terms | a look-up and an addition |

The library still finds, checks and decompresses pages, and reads every other kind of column. Only the runs of codes are
decoded by us, in a hundred lines. Most blocks are now one batch, so that entries are worked on once.

Not built: a pipeline of fused kernels with selection vectors. It would be a second expression engine.

## What it gave

CPU seconds for `late_by_depot` on 600 million rows, on a machine whose load was 100 to 200. Earlier figures are from 18's
runs on another machine, so they show only the order of things; [performance](../docs/performance.md) has the two builds side by side.

| | Before | After |
| --- | --- | --- |
| From the files | about 22 | 10.3, 10.5 |
| From the cache | about 6 | 3.0, 3.1 |
| The cache, once it holds those four columns | | 6.4 GB |

An independent reader then ran 1,019 random queries over files full of dictionaries, NULLs and NaN, and none differed from DuckDB.

## Many keys: three changes that gave little

Top-k queries are a tenth of the queries and 46% of the CPU until usable: 14.7 ms a block by customer, against 2.2 to 3.0 for the others.

| Change | Expected | `top_customers`, CPU s |
| --- | --- | --- |
| None | | 52, 55, 63 |
| Give up hashing at 4,096 groups, and let the page's own sort find them; a two-pass radix sort for merges too; merge runs when they would halve | a third less | 52, 57 |

The hash table and the merge sort left the profile, and the passes that replaced them cost as much. They were kept because peak
memory fell from 8.2 and 8.7 GB to 5.9 and 6.5. The profile is now flat: no function has over 11%.

We worked out, and did not build, a table for each thread that lasts across chunks. Over a whole scan it would make a seventh of
the rows of state, but until an estimate is usable a thread sees only 4 to 8 blocks between sends, and it would save a third of them.
What could pay is to rank first, and to aggregate the other columns only for the winners. That needs a second pass, which a chunk
that depends only on the plan cannot have.

Also left: Arrow checks every code of a new dictionary one by one (3.5% of a rush), and a zstd context is made for each column (1%).
