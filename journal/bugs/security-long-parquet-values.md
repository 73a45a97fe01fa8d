# A Parquet file with long values kills the node that reads it or builds its sample

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 9
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_large_values.py::test_reading_long_values_from_parquet_stays_within_memory`

**How it showed.** 9,000 values of 200 KB, in a file of 132 KB, took over 1.5 GiB.

**Cause.** Batches and blocks were a number of rows, whatever their size.

**Fix.** By the footer's uncompressed sizes, a batch is about 16 MiB at most, and a row group is split into blocks of
about 64 MiB where its pages allow. These are averages over a row group: a very uneven one falls to [the
backstop](security-runaway-threads.md).

**Cost.** Cached footers keep their size statistics. A table gets the smaller blocks only for files that are indexed by
this build.

**Attacked.** By running. Long values in a compressed CSV file and in a flat dictionary of text were read within memory. Five other forms
[got past the estimate](security-encodings-hide-long-values.md).
