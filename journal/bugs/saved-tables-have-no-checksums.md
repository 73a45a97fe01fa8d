# A flipped bit in a saved table or an upload gives another exact answer

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools, and one of the clients
- **Tests:** `tests/faults/test_saved_table_files.py::test_a_damaged_saved_table_gives_an_error_and_never_other_rows`, `tests/faults/test_saved_table_stores.py::test_damage_to_a_saved_table_in_the_shared_store_gives_no_other_answer`

**How it showed.** In 8 of 10 flips the sum was another, with no warning.

**Cause.** The files had no checksums, and their folder was followed like an added table's, so a changed file was a new version. (By
reading.)

**Tried.** Nothing yet.
