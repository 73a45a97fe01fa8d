# Jobs that make or read a saved table fail when the store is moved, copied, restored or briefly unmounted

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools, and one of the clients
- **Tests:** `tests/faults/test_saved_table_files.py::test_a_running_create_table_outlives_a_move`, `tests/faults/test_saved_table_files.py::test_a_running_query_of_a_saved_table_outlives_a_move`, `tests/faults/test_saved_table_files.py::test_a_create_table_waits_for_an_unmounted_store`, `tests/faults/test_saved_table_stores.py::test_a_store_that_is_away_for_two_seconds_fails_no_job`

**How it showed.** They ended with an error and no `resubmit`. A copied cluster wrote into the original's store.

**Cause.** The plan has the folder's absolute path, as of a user's output, which knows nothing of the shared store.

**Fix.** An index and a plan get the folder's present path when they are decoded. Reads and writes of saved tables look for the store's mark, and wait as in any outage if it is missing.

**Cost.** A look at that mark for each step of writing.
