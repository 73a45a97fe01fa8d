# Reading blocks

Every chunk starts by decoding a block, so this is the floor under every wait. DuckDB runs all of `late_by_depot` in
3.0 to 4.7 ms of CPU for each block of 122,880 rows (one thread, ten runs). Decoding had to leave room under that.

All figures are for one thread, with files in the page cache, on a 32-core machine that was shared (load 15 to 55).
Runs of one thing differed by up to two times, so only figures from one interleaved run should be compared closely.
`cargo run --release -p firstlight-storage --example read_blocks -- PATH COLUMN...` times a table's blocks.

## Parquet

To decode the four columns of `late_by_depot` from memory and keep the delivered sixth of the rows (one reference file,
the options interleaved, 21 passes):

| Option | Median | Best |
| --- | --- | --- |
| Plain strings, batches of 8,192 | 4.13 ms | 3.50 ms |
| Dictionaries, batches of 2,048 | 2.10 | 1.83 |
| **Dictionaries, batches of 8,192** | **2.02** | **1.73** |
| Dictionaries, batches of 32,768 | 2.32 | 1.78 |
| Dictionaries, one batch a block | 3.04 | 1.92 |
| Filter first (the library's `RowFilter`), as a mask | 2.29 | 1.94 |
| Filter first, as runs to skip | 6.49 | 5.87 |

So strings stay in their dictionaries, and batches are handed over one at a time. Late decoding does not pay here: a
column of a reference block is compressed as a whole, and the rows that pass are scattered through it. We offer none.
It is untested on filters that pass no row of a block whose statistics could not rule it out.

As built, on the 600 million reference rows, with the file opened and checked for each block (medians):

| Columns | A block |
| --- | --- |
| Those of `late_by_depot` | 1.7 to 2.0 ms |
| `event`, `depot` | 0.19, 0.35 |
| `scan_time`, `promised_time` | 0.76, 0.42 |
| `customer_id`, `charge`, `weight_kg` | 0.80, 0.66, 0.78 |
| None | 0.004 to 0.016 |

In `perf`, unpacking runs and dictionary codes takes about 30%, zstd about 20%, and the kernel's copy 6 to 8%. We had
guessed that making a zstd context for each column would matter. It is 2.6%, and reusing one would take a page reader of
our own, so we left it. A faster decoder of runs is the next thing to try: [40](40-coded-columns.md) did.

Indexing those 150 files takes 0.16 to 0.31 s. The index of their 4,950 blocks has 203 kB, and decodes in 3 to 11 ms.

### Large row groups

An estimate needs many blocks, not many rows, so groups of a million rows would make it wait for eight times the rows.
We split them into parts of about 131,072. Four million reference rows, written again, four columns (best pass):

| File | Blocks | A block |
| --- | --- | --- |
| pyarrow, groups of 131,072 | 31 | 1.6 ms |
| pyarrow, groups of a million, with a page index | 30 | 3.1 |
| The same, without one | 30 | 3.3 |
| DuckDB, groups of a million | 4 | 12.3 |

We had guessed that splitting needs the page index. It does not: pages can be skipped by their headers, and the footer
counts them. Parts cost up to twice as much a row; we put that down to each decompressing the group's dictionaries again.
So a group gets no more parts than keep the repeated bytes below its own size. By that rule DuckDB's file was not
split. A part has its group's bounds.

### What the library gets wrong for us

Bounds of floats leave out NaN, which queries sort beyond every number: we keep them only if the footer counts no NaN.
`INT96` is read in microseconds, since nanoseconds do not reach the year 9999. A UUID becomes text. An `INTERVAL` would
silently lose its months, so reading one is refused.

## Text

From the middle of a CSV file, one can only guess whether a newline is inside quotes, and a wrong guess loses or repeats
records. So indexing follows the quotes from the start of each file, with the code that later delimits the records. That
is one pass at the speed of `memchr`: a CSV file of 390 MB was indexed, inference included, in 0.33 s. JSON needs only
a seek for each block. A block of 4 MiB of either took 19 to 24 ms to decode.

A bad record must be counted, or named by its line, so we take records apart with `csv-core` and `serde_json` and
fill the columns ourselves. Every column is parsed whichever are read. That costs time, but otherwise `count(*)` and
`sum(x)` could skip different records of one table.

A header is a guess too. With a schema, the first record is one if it names the columns, or has words wherever the schema
has numbers or times. Without, it is one unless it looks like the records after it. Types are inferred from up to about
256 MB, spread over the table; a later value that does not fit is a bad record.
