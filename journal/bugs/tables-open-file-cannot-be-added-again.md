# `table add` no longer frees a table from a file that stays open

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, and never released
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_unsettled_folders.py::test_adding_a_table_again_leaves_an_open_file_for_later`

**How it showed.** Queries were refused with the advice to run `table add`, and still were after it.

**Cause.** [Once such a file was tested for a writer](tables-adding-again-takes-half-a-file.md), the add kept it as lost.

**Fix.** It is left for later, with a warning, as at a first add. A table that has no other file still refuses.
