# pyarrow cannot read `date_bin` of a `TIMESTAMP` whose origin is `now()` or `to_timestamp(n)`

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](sql-now-is-a-local-time.md)
- **Tests:** `tests/sql/test_instants.py::test_bins_from_an_instant_can_be_read`

**How it showed.** `date_bin(INTERVAL '1 hour', ts, to_timestamp(0))` has the zone `+00` in the Arrow result, and pyarrow fails to make Python values of it.
The rows in JSON are right. The build before the fix has this only with an origin that is written as a `TIMESTAMPTZ`.

**Cause.** DataFusion's coercion, which names that zone when it casts a time with no zone for a signature that wants one.

**Fix.** If the origin has a zone and the time has none, the time is cast to UTC before DataFusion's coercion sees it (`language/times.rs`).

**Cost.** None.

**Attacked.** A tester binned times, dates, text and NULL from an origin with a zone, in seven queries. pyarrow read every answer, and none that was answered before is refused.
