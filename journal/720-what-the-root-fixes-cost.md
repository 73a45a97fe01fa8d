# What the root fixes of `6bb287f8` cost

**Problem.** The fixes of decisions 680 to 702 add checks of writes, copies of saved names, digests of rows and reads of files' ends, so each may cost time.

**Method.** `bench/everyday.py --rows 100000 10000000` ran on `6bb287f8` and `b84abb6a` in turn, three times, old first and with no warm-up, on an idle machine with 32 AMD EPYC cores
on a shared host. It has four nodes of four threads, and the embedded stores. Each figure is one run's median of five requests, in ms. The median of the three runs is bold.
"Worse" counts the pairs in which the new build was slower. The new build also has [the first fixes](670-what-the-first-fixes-cost.md), so these figures cover both sets.

| Request | 100,000 rows, old | New | Worse | 10 million, old | New | Worse |
| --- | --- | --- | --- | --- | --- | --- |
| Add a table | 42, **45**, 47 | **53**, 52, 54 | 3 | 57, **47**, 46 | 52, **53**, 54 | 2 |
| Stop at 5% | 31, **45**, 55 | **42**, 39, 43 | 1 | 26, **33**, 36 | 29, 34, **31** | 2 |
| Group | 29, 48, **47** | **42**, 39, 44 | 1 | 34, 49, **42** | **42**, 43, 41 | 1 |
| Staged outer join | 37, 46, **41** | 38, **52**, 54 | 3 | 411, **405**, 380 | 395, **380**, 369 | 0 |
| Window used twice | 111, **114**, 114 | 147, 137, **139** | 3 | 474, **492**, 507 | **487**, 495, 472 | 2 |
| Text beside a decimal | 23, **33**, 37 | 25, 33, **28** | 1 | 23, **31**, 32 | 29, **32**, 34 | 3 |
| Create a table | 92, 123, **95** | 126, 139, **138** | 3 | 788, 850, **816** | 867, **849**, 807 | 1 |
| Read a saved table | 15, 24, **19** | 24, **27**, 27 | 3 | 60, 41, **45** | 37, **46**, 53 | 2 |
| Program | **182**, 184, 177 | 181, **209**, 209 | 2 | 168, **186**, 222 | **232**, 225, 243 | 3 |
| 50 keyed batches | 127, 190, **171** | **160**, 205, 156 | 2 | **361**, 342, 418 | 346, 394, **370** | 1 |

**Outcome.** The whole run was slower in every pair. Its median was 28.1 s (27.4 to 28.2) against 27.2 s (26.4 to 27.6): 1.03 times the old one's, and above its range.
CPU time was 181.2 s (179.1 to 182.6) against 176.6 s (176.5 to 181.6), within the old range.

In four cases every new run was slower than every old one. On the small table, the median rose by 43 ms (45%) to create a table, 25 ms (22%) for the window, and 8 ms (18%) to add a table.
The large program's rose by 46 ms (25%).

Three more medians, all at the small size, were above the old range, though the ranges overlap or touch: the staged join rose by 11 ms (27%), the read of a saved table by 8 ms (42%),
and the program by 27 ms (15%). The other thirteen were within the old range. On the large table, text beside a decimal was 1 to 6 ms slower in every pair, and the staged join was
11 to 25 ms faster in every pair.

Three pairs are few, and the old build's own runs differed by up to 77%. The last old run waited most for its host. No fix was timed alone, so no cost is traced to one.

**Not measured:**

- etcd, Kafka and S3, and so checked writes through them (680) and fenced markers (693).
- Restores, the loss of etcd, and revocations (681, 682).
- Doubtful clocks, several users' keys, evicted keys, and takeovers (685, 686, 691).
- Continuous queries' digests, and tasks that run again (690, 692).
- Tables of CSV, JSON or Avro, lakes, doubtful files, and compactions (695, 696).
- Bound parameters, guards after an error, and the mended functions (700 to 702).
- Concurrent clients, and shortages of memory.
