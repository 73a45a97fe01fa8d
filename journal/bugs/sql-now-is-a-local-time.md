# `AT TIME ZONE` shifts `now()` and `to_timestamp(n)` the wrong way

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_instants.py::test_an_instant_is_shifted_to_the_local_time`

**How it showed.** At 05:47 UTC, `hour(now() AT TIME ZONE 'Asia/Tokyo')` was 20, where it is 14 in Tokyo. Bare text beside either function
lost its offset, as in `to_timestamp(n) > '2027-01-15 09:00:00+02'`.

**Cause.** DataFusion gives both no zone, so they were taken for local times. In DuckDB and PostgreSQL they are instants.

**Fix.** `now()`, `current_timestamp` and `to_timestamp` of a number are planned with the zone UTC (`language/instants.rs`).

**Cost.** Their type is now `TIMESTAMP WITH TIME ZONE`, in answers and in written files. Cast them to `TIMESTAMP` for the old one.

**Attacked.** A tester compared about 70 expressions over each function with DuckDB and the build before the fix. No value got worse,
and 119 filters on seven kinds of time are planned with the same blocks, or refused by both. As the origin of `date_bin`, either now
gives [a zone that pyarrow cannot read](sql-date-bin-has-an-unreadable-zone.md).
