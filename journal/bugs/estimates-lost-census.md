# Appending a tiny file ended the intervals of every sum over a sampled text table

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](estimates-unread-rows.md)
- **Tests:** `tests/sql/test_true_bounds.py::test_tiny_files_that_extend_a_sample_of_text_do_not_end_its_intervals`

**How it showed.** After a file of two rows was appended, sums said that nothing bounded them, and `--until-error` read the whole
table. Later extensions did not mend it. A sample of keys would have forgotten its [largest key](estimates-large-key.md) too.

**Cause.** A build's census travelled with its first file, and a build that draws no row writes none.

**Fix.** The census is stored beside the list of files.

**Cost.** That list has another form. A build that finished just before an upgrade, and was not attached, runs again.

**Attacked.** By running, on CSV, gzipped CSV and JSON lines: a first file of one row, then large, empty and tiny files, one of them removed, and
one replaced by a giant value. Every estimate of the sum had an interval, which held.
