# A table stays refused after its compactions have ended

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, and never released
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_unsettled_folders.py::test_a_tangled_history_is_not_refused_once_its_deletions_have_ended`, `tests/sql/test_unsettled_folders.py::test_outputs_are_merged_again_as_their_first_input_goes`

**How it showed.** One of a compaction's two outputs was merged again. After every input was deleted, no row was there twice, but each
query failed. It was so in 5 of 120 random histories.

**Cause.** [The equations](../601-choosing-a-folders-files-together.md) did not show that the files were apart. One could also be false: a
file that had just been left out passed for an input that was gone, if its size fitted.

**Fix.** Before it refuses, the table takes the files that nothing covers, and keeps them if they share no row with the others. Files that
are left out no longer count as inputs.

**Cost.** The files of the compactions are read once more before a refusal; not measured.
