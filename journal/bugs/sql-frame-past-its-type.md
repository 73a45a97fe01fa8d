# A `RANGE` frame that ends past its type's limit takes in the rows with NULL keys

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_frame_near_the_limit_of_a_type_has_no_null_keys`, `tests/sql/test_range_frames.py::test_a_frame_past_the_end_of_its_type_has_no_null_keys`

**How it showed.** Over `TINYINT`s, a count was 3 for 2.

**Cause.** On overflow DataFusion takes the partition's edge.

**Fix.** An integer key to which a frame adds an offset is widened first, so the sum cannot overflow (`language/frames.rs`).

**Cost.** A key of 64 bits is sorted in 128. Not measured. A stored continuous query keeps the old meaning, and says so.
