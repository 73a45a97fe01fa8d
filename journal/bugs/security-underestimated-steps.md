# Some functions, `unnest`s and long lists take a node's memory or thread in one step

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 6, security 16, sql 6, sql 7
- **Found by:** the authors of the `security` and `sql` reports on `96875c7`
- **Tests:** `tests/faults/test_costly_steps.py::test_one_step_of_a_query_stays_within_memory`, `tests/faults/test_costly_steps.py::test_mappers_that_are_all_in_the_fatal_step_do_not_all_die`, `tests/faults/test_costly_steps.py::test_a_cancelled_job_gives_its_thread_back`, `tests/faults/test_costly_steps.py::test_planning_stops_when_its_client_goes`, `tests/faults/test_costly_steps.py::test_wide_cube_beside_another_key_harms_only_itself`, `tests/faults/test_costly_steps.py::test_cancelled_text_search_frees_its_thread`

**How it showed.** `lpad` with a wide character, lists of nulls or bits, nested `unnest` and a `CUBE` of 26 keys passed
twice the budget. `strpos` of long values, 80,000 keys of a window and 2,000 stars outlasted a cancel.

**Cause.** Each step's cost was estimated too low, or was checked only after DataFusion had done the work.

**Fix.** The estimates are mended. The syntax tree is refused with over 12 keys in a `CUBE`, 2,000 in any other list of
keys, or 8 uses of one `*`. What no estimate foresees is [caught by a backstop](security-runaway-threads.md).

**Cost.** Queries beyond those limits are refused. So is a `strpos` whose two lengths multiply to over 8 billion.

**Attacked.** 75 fresh seeds of the abuse fuzzer, on 2 million rows, harmed no node.
