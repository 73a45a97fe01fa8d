# 151. The packed cache

The cache held Arrow arrays, at twice the size of the Parquet. One large job emptied it, and a node of 1 GiB had none. The setting is
that of [150](150-the-cost-of-a-usable-estimate.md).

## The form

Numbers become 64-bit integers, less their minimum, over their common divisor. Floats are scaled by a power of ten where dividing gives the same bits back.
`fastlanes` packs them in tiles of 1,024, each with its bounds. A dictionary keeps its entries, packed too, and its codes. Text with no dictionary is not packed.

A comparison with a constant skips tiles by their bounds. Any other condition on one dictionary is tested on its entries. Then one selection vector picks
rows out of each tile as it is unpacked. Unpacking whole columns first cost the main query 8.6 to 9.7 ns a row, against 5.0 to 5.7.

| | Before | After |
| --- | --- | --- |
| The reference rush's columns, with the sample's | 1,610 MB | 670 MB: 16.8 bytes for each of the table's rows |
| The orders' | 715 MB | 354 MB |
| `late_by_depot` straight after a large job, on 10 GiB; warm | 43.5 ns; 5.0 | 5.8; 5.6 |
| The same, repeated on a node of 1 GiB, which now reads its disk | 57 | 8.4 to 13 |
| The same with no cache, by not decompressing large dictionaries twice | 47 to 54 | 33 to 35 |
| The read that packs and writes the columns | | 50 to 60 |
| 80 to exact on 1 GiB, from cold | 184 CPU-s | 95 to 114 |

That rush reads nine of the ten columns, and a quarter of its rows twice. The disk's files were in the page cache.

## What is evicted

The cache gave up two bytes for each byte of state. It now shrinks only when the counted heap passes two thirds of the budget. A quarter of it
is taken from state's share, and kept for samples' low levels. That is two tiers, because every exact scan reads the higher levels too. One strict order by level
would keep a dropped table's columns for ever.

## Sharing scans

Jobs share decoding only through this cache: a column is decoded about twice, however many read it, while memory or the disk holds it. A circular cursor
for each node was not built. It would help where a table outgrows `--cache`, and needs maps that can start in mid-cycle.

A block of a large row group is now read by the page index, so it asks a store for no earlier page. A file with no page index still has its whole column
fetched by each node that has one of its blocks. Placing a row group's blocks on one node would mend that.
