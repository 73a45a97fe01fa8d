# One wrong date cuts `--retention` to about an hour

- **Status:** fixed
- **Class:** 1
- **Reported as:** streams 13b
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_clocks.py::test_one_wrong_date_does_not_cut_the_retention_of_windows_to_an_hour`

**How it showed.** With the collector's node two days ahead, a cancelled query's windows were deleted after an hour's
grace.

**Cause.** The end of a job and its age were each by one node's date.

**Fix.** Both use the cluster's clock.

**Cost.** No garbage is collected while the collector cannot check its clock.

**Attacked.** By reading each use of a date in the collectors, and running the one that was unchecked: [a lone node with
a slow date](streams-lone-slow-date-cuts-retention.md) cut the retention too, which is fixed.
