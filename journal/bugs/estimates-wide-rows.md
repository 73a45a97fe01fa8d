# A sample of wide rows made a query run out of memory

- **Status:** fixed
- **Class:** 3
- **Reported as:** samples 6
- **Found by:** the author of the `samples` report on `96875c7`
- **Tests:** `tests/sql/test_harmless_samples.py::test_a_sample_of_wide_rows_does_not_make_a_query_run_out_of_memory`

**How it showed.** Documents of 30 KB could be summed with `--sample off` on nodes of 512 MiB, but needed 904 MiB with the
sample.

**Cause.** A sample's row group was bounded by rows and by encoded bytes, and is decoded whole.

**Fix.** A row group also ends at 32 MiB decoded, and the build joins small batches only up to 8 MiB.

**Cost.** None. A sample that an older build made keeps its row groups until it is drawn again.

**Attacked.** By running, on nodes of 512 MiB: 1.2 GB of documents in lists, structs, dictionaries and blobs, with half of them in the sample. Each
sample was built, and each sum was right.
