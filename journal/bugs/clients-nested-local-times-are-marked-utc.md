# CSV marks local times as UTC inside structs and maps, and in the web page's download

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_everyday_values.py::test_a_nested_local_time_in_csv_is_not_called_utc`, `tests/sql/test_rare_forms.py::test_csv_marks_only_the_instants_in_a_struct_as_utc`

**How it showed.** In Tokyo, `{'at': TIMESTAMP '2026-01-01 05:15'}` was written with a `Z`. The page was not run; its code never reads the zone.

**Cause.** Clients copy the JSON's text. [The earlier fix](clients-csv-marks-local-times-as-utc.md) removes the `Z` only in the command, from columns
that hold nothing but timestamps.

**Fix.** The command follows a column's type through lists and structs (`output/local_times.rs`). A map is sent as text, and its type in `started` does not
name its values' type, so the node writes a `TIMESTAMP` there with no `Z`.

**Cost.** The text of a map of timestamps changes in JSON too, in any zone.
