# A compaction of an earlier compaction's output drops rows, or counts them twice

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_a_compaction_of_an_earlier_output`, `tests/sql/test_changing_folders.py::test_two_levels_of_compaction`, `tests/sql/test_changing_folders.py::test_two_compactions_of_one_partition`, `tests/sql/test_compaction_histories.py::test_a_random_history_of_nested_compactions`, `tests/sql/test_compaction_histories.py::test_an_input_outlives_the_output_that_replaced_it`, `tests/sql/test_compaction_histories.py::test_outputs_that_share_an_input_are_refused_once_neither_can_be_left_out`

**How it showed.** A table of 3,300 rows gave 2,100 or 5,400.

**Cause.** Each compaction was settled by itself. Nothing checked that a file which was left out had its rows in one that was taken.

**Fix.** All of a folder's compactions are [settled together](../601-choosing-a-folders-files-together.md), and the choice must have the
rows of every file that it leaves out. If there is none, the table refuses. Partial outputs are grouped by the files that they draw on, and
are remembered.

**Cost.** Two stored fields of format 6. A folder whose files overlap in part fails its queries until that ends, where it counted rows
twice.
