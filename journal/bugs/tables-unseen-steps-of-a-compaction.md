# A compaction that takes two steps between checks is refused, or counts twice

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, and never released
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_unsettled_folders.py::test_the_last_output_comes_with_the_first_deletion`, `tests/sql/test_unsettled_folders.py::test_the_next_output_comes_as_the_last_one_goes`

**How it showed.** A compactor wrote its last output and began to delete. Queries were refused, and then gave 5,063 rows of 4,042.

**Cause.** [The choice of files](tables-compaction-of-an-output.md) was settled before the new files were examined. That failed, or forgot
the inputs that were gone.

**Fix.** New files are compared with a draft of the choice, which cannot fail. The real one is settled once, with all that was found.
