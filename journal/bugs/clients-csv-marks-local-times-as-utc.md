# `--format csv` marks local times as UTC

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of a first week's work
- **Tests:** `tests/api/test_first_week.py::test_a_local_time_in_csv_is_not_called_utc`, `tests/api/test_first_week.py::test_a_csv_export_reads_back_with_the_same_hours`

**How it showed.** A local 05:15 was written as `05:15:00Z`, and read back as midnight.

**Cause.** The CSV copied the JSON's text, which writes both types alike.

**Fix.** `started` names the query's zone. If there is one, the command's CSV and tables write a `TIMESTAMP`, or a list of them, with no
`Z`. See [journal 641](../641-conversions-that-nobody-wrote.md).

**Cost.** None. The `Z` stays in UTC, and in JSON's events. [Structs, maps and the web page's download](clients-nested-local-times-are-marked-utc.md)
are still open.
