# What the first fixes of `6bb287f8` cost

**Problem.** The fixes add checksums, sorts, checks of folders and reads of tokens, so each may cost time.

**Method.** `bench/everyday.py --rows 100000 10000000` ran on `6bb287f8` and `4e0acbb6` in turn, three times, on an idle machine with 32 AMD EPYC cores.
It has four nodes of four threads, and the embedded stores. Each figure is one run's median of five requests, in ms.

| Request | 100,000 rows, old | New | 10 million, old | New |
| --- | --- | --- | --- | --- |
| Add a table | 48, 43, 48 | 40, 47, 49 | 51, 43, 50 | 45, 45, 59 |
| Stop at 5% | 35, 40, 51 | 36, 40, 41 | 22, 26, 39 | 27, 29, 40 |
| Group | 34, 37, 43 | 30, 50, 47 | 38, 45, 49 | 37, 43, 45 |
| Staged outer join | 42, 38, 40 | 42, 45, 53 | 390, 320, 325 | 318, 339, 422 |
| Window used twice | 133, 102, 95 | 110, 117, 150 | 468, 465, 498 | 435, 454, 489 |
| Text beside a decimal | 21, 31, 33 | 21, 30, 37 | 24, 26, 32 | 25, 30, 38 |
| Create a table | 99, 123, 130 | 101, 118, 136 | 784, 764, 799 | 750, 825, 850 |
| Read a saved table | 14, 25, 24 | 15, 20, 27 | 56, 28, 60 | 42, 94, 39 |
| Program | 176, 176, 192 | 176, 172, 214 | 211, 201, 240 | 207, 208, 218 |
| 50 keyed batches | 110, 153, 184 | 138, 182, 223 | 267, 332, 425 | 326, 304, 398 |

**Outcome.** Small keyed batches took 19 to 25% longer in every pair, or 0.6 to 0.8 ms each. On the large table, a stop at 5% and text beside a decimal were
1 to 6 ms slower in every pair. The staged join and the new table were slower in two pairs of three. The whole run's median was 1.01 times the old one's, within its range.
The last new run waited most for its host. All the fixes stay.

**Not measured:** etcd, Kafka, S3, compactions, lakes, Avro, frames of months, and shortages of memory.

**What only a full run showed.** Each fix had passed its own tests. The whole suite then found three faults of them: a pattern that was parsed for
each row, a refusal of plain continuous queries, and loads whose last record no longer closed their windows. The last of those hung its tests rather than fail them.
