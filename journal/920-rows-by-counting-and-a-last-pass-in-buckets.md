# Rows by counting, and a last pass in buckets

**None of the changes below has been run.** Together they build, and pass clippy with all targets. No test, old or new, has run on
them, and no gain has been measured. Every figure here is of the code before them.

## The problem

60 million `compacted` rows, on three nodes of one thread, beside DuckDB on three threads. The machine's load was 60 to 80. Our columns
were cached, and DuckDB read Parquet. Each cell is the last of one or two runs, in CPU-s.

| Query | Early answers | `--blocking` | DuckDB |
| --- | --- | --- | --- |
| `transit` | 8.0 | 9.6 | 19.6 |
| Shipments by their number of scans | 4.3 | 3.7 | 6.5 |
| Distinct shipments by depot | 9.1 | 6.8 | 8.8 |
| Top shipments | 12.7 | 5.4 | 10.1 |
| A self-join | 10.1 | 5.9 | 7.9 |
| `lag` | 22.2 | 15.4 | 21.5 |

With early answers the median is 1.0 times DuckDB, against a goal of 0.6. On one node of one thread, `transit` took 96 ns a row, against a limit of 45.
Its profile is flat: merging extremes is 9%, and nothing else passes 6%.

## What changed

| Change | Why | Tests written |
| --- | --- | --- |
| Rows that are shuffled by key are put in order by the bitmap that aggregates use (`ordering`), in the mapper and in each merge. | Both sorted by comparison. | `ordering::tests` |
| A window within keys breaks only its ties by the other columns, as stages do. A sort moves a stretch of equal values as one item. | Each batch was first sorted by every column, strings too, and then again by the window's keys. | `rows_that_come_in_stretches_are_sorted_stably` |
| A node's free threads share the last pass over a partition, in ranges of hashes. | A window has at most 200 partitions, and an aggregate 2,000, on 6,400 threads. | `tests/sql/test_buckets.py`, and one of `Snapshot::buckets` |
| An estimate of a top-k by a sum skips the groups that are not scaled, and are behind the k-th. A group in one random group needs no variance. Groups with no observation take no bits when cells are ranked. | About a tenth of that query's profile. | The second in `test_count_ranking.py` |
| Digests are vectorised, and a page with no observations is not searched for them. | 3% and 2% of `transit`. | One in `digest::tests` |
| A query that lacks memory spills at most 64 MiB a thread beyond what it lacks. | See below. | None |

A bucket's result waits in memory for the others. So all together may take 256 pages, and if one would pass its share, the partition is reduced whole,
which can spill. That wastes at most one bucket's time on each thread. Probing a small range first was rejected: it is serial, and bounds nothing that the share does not.

## The step that did not yield

[860](860-refreshes-that-merge-nothing.md) suspected the end of a chunk, and our first guess was that a node near its limit preempts nothing. Neither is what `perf` showed.
Under the workload of `test_a_large_distinct_count_gives_up_its_thread`, 590 of 593 short queries waited 0.14 CPU-s or less, and three 0.43 to 0.56.
The two longest were spent encoding and writing pages. By the code, a reservation that does not fit spills its shortage and a quarter of the run store more, with
no yield point. So the stall grows with `--memory`. The margin is now bounded. The shortage itself is still spilled in one step.

## On 400 machines

A grouping of a grouping took 13.9 s alone, and 13.4 s with 3d0ee349 on the same machines. Reducers no longer make the tail: the last cut took 0.65 s. Nine tenths of the mappers had
ended at 5.7 s, and the last, a slow node, at 11.2 s. Mapping, shuffling and reducing took 70, 70 and 58 ns a row. Beside 80 analysts, the first four such jobs took 46 to 80 s, against 25 to 57 s with 3d0ee349.
Those machines have one core, so buckets would not help them. Nothing was changed for this.

## What remains

- **Run it all.** First the tests above, then `test_within_keys.py`, `test_stages.py`, `test_key_samples.py`, `test_early_ranking.py`, `make fuzz ARGS=--windows`, and for the
  spill's margin `test_limits.py`, `test_contention.py` and `test_long_merges.py`. Then time each change by itself, and drop any that gains nothing.
- **Nothing is published during the last pass.** Buckets shorten it only where threads outnumber partitions. At a core's share a window still passes 10 s by far.
  An answer from finished buckets needs a coverage and a receipt of its own, and cuts that add no chunk.
- **A top-k by id will still cost about twice its blocking run.** Most of the excess is the observations of whole keys, which go through every merge and over the wire, though they scale nothing.
  A nested aggregate drops them in the mapper. A top-k could too, if its count of sampled rows came from elsewhere.
- **A row of `transit` is aligned three times:** in its chunk, its parcel and its partition. Reaching 45 ns needs unsorted buckets in place of runs.
