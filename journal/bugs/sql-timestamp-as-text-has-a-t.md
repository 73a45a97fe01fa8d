# A timestamp cast to text had a `T`, and so compared wrongly with other text

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a reviewer who used the product as an analyst
- **Tests:** `tests/sql/test_timestamps_as_text.py::test_a_timestamp_as_text_is_duckdb_s`

**How it showed.** `scan_time::VARCHAR >= '2026-12-30 12:00:00'` counted 1,200,000 rows, where DuckDB counts 600,000.

**Cause.** Arrow's cast writes ISO 8601, and `T` sorts after a space.

**Fix.** The text is DuckDB's and PostgreSQL's. Stored queries keep the old text: see [journal 104](../104-editions-of-sql.md).
