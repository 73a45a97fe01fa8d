# After a compaction's inputs are deleted, queries are still told to wait for that

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `0bbefb63`
- **Found by:** a tester of the new features
- **Tests:** `tests/sql/test_overlapping_files.py::test_nobody_is_told_to_wait_for_a_deletion_that_has_happened`

**How it showed.** With the default options, two files were merged and then deleted. Queries still waited 2 s, and were refused: the output "is made of rows
that are also in other files. … Wait for one side to be deleted". Only the output was left. Adding the table again ends it. `3d0ee349` also refused, but named the lost file and the remedy.

**Cause.** Without `--follow-removals` the inputs stay in the table as lost files, so the output is still left out, and `Selection::overlap` reports that. (By reading.)

**Tried.** Nothing yet. The smallest fix: where `Selection::overlap` finds no other file to name, report no overlap, so that the error for lost files is given.
