# 362. Windows and sorts

**The problem.** Windows by shipment took 3.1 to 4.8 times DuckDB's CPU on 6 million scans. Every row went through an external sort that encoded all its
columns, and then through DataFusion's operator, which keeps a state for each partition. A shipment has six rows.

| Change | Why |
| --- | --- |
| Sort a few buckets at a time, in memory | The shuffle has already brought a key's rows together. Only a bucket over 8 MiB takes the external sort. |
| Sort by one key at a time, and only the ties | The later keys are seldom read, and the borders of partitions and peers come for nothing. |
| Kernels for ranks, `lag`, `lead`, first and last values, `count`, `sum`, `avg`, `min` and `max` | One pass serves thousands of partitions. |
| About 8,000 rows to a shuffle's bucket | A counting sort places them, and merges copy stretches. |
| Drop rows that cannot rank high enough before the shuffle | TPC-DS Q67 sorted millions of wide rows to keep 100 of each category. |

The first four together gave 0.6 to 1.1 times DuckDB's CPU on the same data, in one run on a busy machine.

The last did not mend Q67, which still takes 7 to 13 times DuckDB's time for 2.4 to 4.1 times its CPU. At scale 5 its window is left to the coordinator, and has no shuffle.

**The races,** on 30 million scans and 12 idle cores, with all else equal. Over all six window queries, ours took 0.72 times DuckDB's CPU, and at most 0.9.

| CPU-seconds, one measurement | DuckDB | Ours | With the library's |
| --- | --- | --- | --- |
| The latest scan, by `row_number` | 11.8 | 9.7 | 33.8 |
| The time to the next, by `lead` | 15.2 | 14.4 | 54.6 |
| `count(*)` of the shipment | 7.2 | 3.8 | 15.5 |
| A sort of a sixteenth of the scans by three keys, against Arrow's `lexsort` | 1.5 | 2.1 | 3.7 |

So nothing of ours was deleted. DataFusion's windows were fed by our external sort. Its own sort that spills was not raced.

**The same bits.** Whether a partition meets a kernel or DataFusion depends on its bucket's other keys, and so on the number of reducers. So the kernel for
sums of floats adds in DataFusion's own steps, and sliding sums of floats have no kernel. `test_join_plans.py` compares the two.
