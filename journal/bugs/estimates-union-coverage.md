# The coverage of a `UNION ALL` left out the branches that were read whole

- **Status:** fixed
- **Class:** 5
- **Reported as:** samples 11, batch 6
- **Found by:** the authors of the `samples` and `batch` reports on `96875c7`
- **Tests:** `tests/sql/test_union_coverage.py::test_the_coverage_of_a_union_counts_every_branch`, `tests/sql/test_union_coverage.py::test_a_unions_coverage_is_the_share_of_its_input`

**How it showed.** An answer that held 46% of the rows said 0.2%.

**Cause.** Only the sampled scan had a weight.

**Fix.** The plan has the needed rows of the other branches, which count both as covered and as input. A receipt gives them
as `whole_rows`.

**Cost.** The plan has one more field at its end, which reads as zero from an older one.

**Attacked.** By running, with and without samples: three branches, nested unions, one table twice, and branches that are pruned or empty. Over Parquet,
coverage was the receipt's share. Where text meets Parquet, a row of text is taken for 100 bytes, as [the API's guide](../../docs/api.md) says. With
rows of 9 bytes, coverage was up to 47 points from the share of rows. That was left as it is.
