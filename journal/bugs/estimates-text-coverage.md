# Coverage was off for a small text table with a sample

- **Status:** fixed
- **Class:** 5
- **Reported as:** suite 3
- **Found by:** the author of the `suite` report on `96875c7`
- **Tests:** `tests/sql/test_harmless_samples.py::test_the_coverage_of_a_small_text_table_follows_its_sampled_rows`

**How it showed.** The fuzzer's seeds 770004 and 770013 found a coverage that was over ten points from the cut's share.

**Cause.** The fault was the engine's. A sample of text was taken to hold just its nominal share of the bytes, which in a
small table it misses by far.

**Fix.** The build counts the rows that it reads, and the sample weighs the share that it has of those.

**Cost.** None.

**Attacked.** By running, on CSV, gzipped CSV and JSON lines of 230,000 rows, with a sample that was extended five times and then lost a file.
Coverage was within 0.001 of the receipt's share. Tables of a few rows were not tried again.
