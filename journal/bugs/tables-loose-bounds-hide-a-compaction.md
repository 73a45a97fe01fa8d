# A compaction counts twice if its writer shortens the bounds of text otherwise

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_a_compaction_is_recognised_whoever_wrote_its_bounds`

**How it showed.** Polars merged two of pyarrow's files with long URLs, and 4,042 rows became 6,056.

**Cause.** A loose bound is taken for a value that the file has.

**Fix.** Only the first 15 bytes of the bounds of text are compared, and no infinite bound, which may stand for a NaN.

**Cost.** A column whose values share a longer prefix no longer spares an append from being read.
