# 81. The sample in stages, in joins that repeat rows, and in users' programs

[Entry 75](75-estimates-from-rows.md) gave the sample only to single-stage aggregates, and not even to those whose join could
repeat a row, or that had over 17 measures. All the rest sampled blocks, so on a sorted table they waited for most of it.

## One reader

The multi-stage mapper read its blocks by itself. Both mappers now use `ScanReader`, which is the only place in the SQL crate
that leaves the sampled rows out. A table that is also read whole, in a self-join or a subquery, is read by a stage or a
broadcast, which know nothing of samples. So there is nothing that they could leave out by mistake.

## A join's copies are one draw

The variance of a total over sampled rows needs the sum of their squares. If a join makes 25 copies of a row, the copies must
be added up before they are squared, or the interval is five times too narrow. In one stage that is easy. But after a
shuffle the copies come in different pages, and after a second one, on another key, they are on different nodes. Only the
last of these ways was built; the others were dropped on paper.

| Way | Why it was or was not taken |
| --- | --- |
| Shuffle once more, by the sampled row's address | Exact, but it is a further stage at every cut, the last one included. |
| Keep each sampled row's totals in the state, and square them at the end | A grand total would hold the whole sample in one row of one page. |
| Add up exactly where the plan shows that copies stay together, and use blocks elsewhere | A join of three large tables, the case that takes longest, would get nothing. |
| **Random groups** | Each sampled row is put in one of 64 groups before any join. The groups' totals add up across pages and nodes, and their spread gives the variance, the covariances and the skew. |

Rows already carried their block's number through stages, so a random group is just another such number, and the code that
aggregates each block's rows separately serves both. The price is a variance with 63 degrees of freedom, and up to 64
observations for each group and level. So a chunk that is aggregated where it is read, with no join that repeats rows, still
records exact moments. The state says which kind it holds, and the planner no longer has to read the broadcast tables to
decide whether the sample may be used.

## Many measures

A covariance is needed only between calls that meet in one expression. Only those products are now recorded, so forty sums in
forty columns cost forty squares, not 820 products. If one expression needs over 16 products for each measure, its chunks
record random groups instead, which give any covariance afterwards.

## Results

`pytest tests/sql/test_staged_samples.py -k gate -rP`: 300,000 rows sorted by the key, a new sample of one in 16 for each of
20 runs, and the first estimate that has intervals. No interval was a wild miss.

| Query | Intervals | Held, % |
| --- | --- | --- |
| A shuffled join on a unique key | 640 | 96.7 |
| 25 copies of one row in 25, in one stage | 638 | 96.4 |
| The same copies, parted by a second shuffle | 640 | 97.0 |
| Forty sums | 6,560 | 99.5 |
| Forty sums added up in one cell | 320 | 96.6 |

## Users' programs

A program over a table starts with the sample too. Two things could have changed its exact answer, or failed it:

- **A mapper may ask which file it is reading.** A block of the sample draws on many files, so the mapper runs once for each.
  Running it once for each source block would keep `_start` and `_length` too, but then the first answer's cost would grow with
  the table's blocks, which is what the sample is there to avoid.
- **A batch mapper's pairs depend on where batches are cut.** A lost block of the sample is drawn again from the table, in other
  batches, so its digest would differ and the job would fail as not deterministic. Each file's records are therefore joined into one batch.

SQL reads the sample's extreme rows first, and does not scale them. A program's answer can only be scaled as a whole, so there they
would be multiplied like any others. A program therefore leaves them in the table's own blocks, and its receipt does not list their files.

A program over a *path* does not use the sample of a table at that path, and keeping each record's raw text would not be enough
to change that. Its records are lines, which include headers, malformed lines and the pieces of a value with a line break, so they have
other addresses than the table's rows. Its blocks are cut elsewhere. And Hadoop Streaming gives a mapper a contiguous split: the
fault test's own mapper drops its first line as a header, and would drop a record from every piece of a sample. That is a wrong exact
answer, for a program that is right.

## Not done

- A program's early answer is its result over the whole cut, which the engine cannot scale or reweigh. Once the table's own blocks
  begin, it is again partly a sample of blocks.
- Multi-stage queries whose early answers are not scaled (through a window, or with the sampled table on a NULL side) read blocks.
- A rare row that matches very many others is a heavy tail that no index shows, for rows as for blocks.
