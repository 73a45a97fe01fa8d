# An upgrade changes a running query's casts to `INTERVAL`, and the maps in its published windows

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, and never released
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_file_types.py::test_a_parquet_output_keeps_timestamps_that_are_in_seconds`

**How it showed.** After an upgrade from `6bb287f8`, a running `count(TRY_CAST('01:00:00Z' AS INTERVAL))` went from 0 to 3, with no warning. A published
window's `{1: 2026-01-01T00:00:12Z}` was replayed without its `Z`.

**Cause.** The fixes of [two spellings](sql-signed-zero-unions-and-hugeints.md) and of [local times in maps](clients-nested-local-times-are-marked-utc.md) held in every edition.

**Fix.** A rule of the third edition respells such intervals, and a map's text is as it was. The same upgrade then changed neither. Only the map has a test,
since no stored cluster in the tests runs such a cast.
