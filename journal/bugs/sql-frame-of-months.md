# A `RANGE` frame of months has the wrong rows at a month's end

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_frame_of_a_month_has_its_rows_at_a_months_end`, `tests/sql/test_range_frames.py::test_a_frame_of_months_has_the_rows_of_a_join`

**How it showed.** A count was 136 for 140 on the 29th to the 31st.

**Cause.** DataFusion seeks each bound from the last one on, but subtracting a month is not monotone.

**Fix.** `operators/window/months.rs` finds each such frame by binary search. See [journal 640](../640-one-order-for-peers.md).

**Cost.** Its partitions are held whole, so each must fit in 1 GiB.
