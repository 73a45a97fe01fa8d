# 372. A million rows again

A million rows took about twice DuckDB's time to reach pandas, against a goal of 1.5 ([journal 194](194-what-the-interfaces-cost.md)). **That is still missed.**

`perf` on one node of eight threads, at a load of over 100, gave 1,490 CPU-ms for the query. Two phases run on one thread each:

| Phase | CPU-ms | Of which |
| --- | --- | --- |
| The coordinator's merge | 464 | LZ4 70, sorting and comparing 55, decoding pages 27, encoding keys 21, interleaving 20; no other symbol but `memmove` has over 10 |
| Serving the result | 115 | LZ4 20, and 23 of clearing and copying buffers |

| Change | Result |
| --- | --- |
| The stored LZ4 batches go as they are to a client that accepts them | At first the fetch was **slower**: 582, 257 and 436 ms against 169, 186 and 170. pyarrow handed each small buffer to its pool. |
| The same, with pyarrow's threads off | 219, 108 and 109 ms against 202, 265 and 128 |
| Up to three batches are compressed beside the merge, which now finds its bound by a binary search | Until the job's end: 1,106, 1,489, 869, 1,058, 1,004 and 663 ms against 1,034, 1,144, 851, 1,112, 957 and 673. **No gain shows** on a machine with no idle core. |

In the last three turns, all of it took 1,414, 1,202 and 786 ms, against 1,395, 1,302 and 829 before, and 724, 682 and 380 for DuckDB on eight threads. Those are medians of four.
The best single runs were 1,134, 946 and 613, against 1,270, 1,161 and 741. Both builds gave equal frames.
With 32 threads for each engine, at a load of about 100, the benchmark gave 1,546 ms against 494, or 3.1 times.

Storing small answers uncompressed was weighed and not built: it would double what they take of `--kept-answers`, and of a link to S3.

**What is left** is the merge itself. DuckDB only scans and converts, while an exact answer here is shuffled, sorted and stored. Only partitioning it by range would take the merge off one thread.
