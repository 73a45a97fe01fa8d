# An estimate by ids has no room for an id that a file not yet sampled makes up to eight times the largest

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_what_estimates_overlook.py::test_an_estimate_by_ids_allows_for_a_new_id_of_several_times_the_usual_size`

**How it showed.** Ids have five rows each, and a new file has three of 39 rows. `avg(pow(n, 5))` stopped at 3,125.0 ± 0.4 for 3,802.

**Cause.** [An estimate is withheld](estimates-large-id-in-a-new-file.md) only once an id has eight times the rows of the build's largest. Below that, the bounds
on what an id adds still assume the build's largest. (By reading.)

**Fix.** The estimate is withheld as soon as any id has more rows than the build's largest. An id that is not sampled shows only its new rows, so it can still reach twice that.
How often this withholds the estimates of a table that merely grows was not measured.

**Still to do.** The fix compiles, and its tests have never been run. Close this entry once they pass.
