# `'1 hour 30'::interval` is 30 months longer than an hour, and so is such a parameter with a cast

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](sql-parameter-tail-dropped.md)
- **Tests:** `tests/sql/test_postgres_dialect.py::test_the_last_bare_number_of_a_cast_to_interval_is_seconds_or_refused`

**How it showed.** `ts + $1::interval` with `1 day 2` added two months and a day. PostgreSQL adds two seconds and a day.
The literal `INTERVAL '1 hour 30'` is right. The build before the fix has the same bug.

**Cause.** The last bare number is made seconds only in a parameter whose type is an interval. A cast from text takes it for months.

**Fix.** A cast from text refuses a last number that has no unit, unless it is the only one, which is seconds. The guide never promised that form.

**Cost.** None.

**Attacked.** A tester bound seven spellings of a length of time, with a cast and without, on this build and the one before the fixes.
No answer changed, and `1 day 02:00:00` is no longer refused. Nothing was found.
