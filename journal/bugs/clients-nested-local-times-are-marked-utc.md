# CSV marks local times as UTC inside structs and maps, and in the web page's download

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_everyday_values.py::test_a_nested_local_time_in_csv_is_not_called_utc`

**How it showed.** In Tokyo, `{'at': TIMESTAMP '2026-01-01 05:15'}` was written with a `Z`. The page was not run; its code never reads the zone.

**Cause.** Clients copy the JSON's text. [The earlier fix](clients-csv-marks-local-times-as-utc.md) removes the `Z` only in the command, from columns
that hold nothing but timestamps.

**Tried.** Nothing yet. A map's type in `started` does not name its values' type, so the node must write these.
