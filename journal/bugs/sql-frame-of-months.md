# A `RANGE` frame of months has the wrong rows at a month's end

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_frame_of_a_month_has_its_rows_at_a_months_end`

**How it showed.** A count was 136 for 140 on the 29th to the 31st.

**Cause.** DataFusion seeks each bound from the last one on, but subtracting a month is not monotone. (By reading.)

**Tried.** Nothing yet.
