# `AT TIME ZONE` shifts the wrong way on a CSV or JSON column whose times end in `Z` or an offset

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_functions.py::test_a_time_with_a_zone_in_a_file_is_an_instant`

**How it showed.** `2026-12-31T23:30:00Z` in Berlin was 22:30, and not 00:30 of the next day.

**Cause.** Inference moved the times to UTC but typed the column `TIMESTAMP`, which `AT TIME ZONE` takes for a local time.

**Fix.** A column in which inference sees a zone is a `TIMESTAMP WITH TIME ZONE`, as in DuckDB (`text/inference.rs`). Text is read
beside it in the same forms as beside a `TIMESTAMP`. Two tests of `tests/sql/test_conversions.py` that need a `TIMESTAMP` now declare
it, and a third runs with both types.

**Cost.** Clients get such a column with the zone UTC, and it has a `Z` when cast to text. A table keeps its old type until it is added
again. If the only times with a zone lie beyond what inference reads, the column is still a `TIMESTAMP`.

**Attacked.** A tester compared about 70 expressions, and some joins and set operations, over such a CSV column with DuckDB and the
build before the fix. Only its text changed, as Cost says. JSON files and streams were not tried.
