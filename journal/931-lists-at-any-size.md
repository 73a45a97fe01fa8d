# 931. Lists of blocks at any size

**Not compiled, tested or timed**, as [930](930-loading-a-new-table.md) says. All figures are calculated.

[The lists](242-lists-of-blocks.md) had a budget of 4 GB or 2.4% of the table, and were dropped below two bits of precision. For an id with one row in each block, that was at 7 billion rows.
There was a second cliff behind it: a plan lists at most 16,384 stretches, and reads all that lies between more. So lists of 6 bits would have named 250,000 of 16 million blocks, and spared little.

| Option | Verdict |
| --- | --- |
| A filter for each block, on the node that owns it | As many bytes, and a lookup would involve every node. It is also a second mechanism beside the stored lists. |
| **A least precision, whatever the budget**: 7 bits, and enough that at most 8,192 blocks are named by chance | Taken. The files keep their form, so earlier ones are read as before. |

| Rows, each with another id in its block | Named by chance | Bytes a row |
| --- | --- | --- |
| 100 million | 1 in 1,000 | 1.6 |
| 7 to 30 billion | at most 1 in 128 | 1.2 |
| 2 trillion | 1 in 2,000 to 4,000 | up to 1.8 |

**The price is storage:** up to 12% of a table of 15 bytes a row, for each such id, where the manual promised 2.4%. `--sample-ids` limits it.

A unit test writes one bucket of a table of 30 billion rows, and demands that a lookup name under 1% of the blocks. It has not been run.

## What remains

- At 2 trillion rows a bucket has about 500 files, of three requests each, and a list of over eight values exceeds the 4,096 files that a lookup may read. The segment's index then names half a million files.
- At that size, a list of three values or more may exceed the plan's stretches.
- A stored segment that has no lists gets them only when it is merged or built again.
