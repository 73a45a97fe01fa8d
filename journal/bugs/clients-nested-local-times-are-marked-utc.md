# CSV marks local times as UTC inside maps, and in the web page's download

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_everyday_values.py::test_a_nested_local_time_in_csv_is_not_called_utc`, `tests/sql/test_rare_forms.py::test_csv_marks_only_the_instants_in_a_struct_as_utc`, `tests/api/test_local_times.py::test_the_commands_csv_marks_only_instants_as_utc`, `tests/api/test_local_times.py::test_the_pages_csv_marks_only_instants_as_utc`

**How it showed.** In Tokyo, `{'at': TIMESTAMP '2026-01-01 05:15'}` was written with a `Z`. The page was not run; its code never reads the zone.

**Cause.** Clients copy the JSON's text. [The earlier fix](clients-csv-marks-local-times-as-utc.md) removes the `Z` only in the command, from columns
that hold nothing but timestamps.

**Tried.** Writing a map's text with no `Z` [changed published windows](upgrade-intervals-and-maps-change.md), and was undone.

**Fix.** A type's name says nothing of a map's parts, so `started` now has `local_times`: the nesting of each column that has any. The command and the page follow that through
lists, structs and a map's text. JSON is as it was.

**Still to do.** The fix compiles, and its tests have never been run. Close this entry once they pass.
