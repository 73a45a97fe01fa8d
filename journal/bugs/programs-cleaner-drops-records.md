# A program drops records if something deletes only a task's own temporary files

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** the author of [a related fix](programs-lost-folder-drops-records.md)
- **Tests:** `tests/programs/test_damaged_folders.py::test_a_task_is_run_again_if_a_cleaner_takes_only_its_temporary_file`

**How it showed.** A mapper kept its input in `held.tmp`, and read it back in a pipeline. With every `*.tmp` deleted once, it gave 400 of 500 records.

**Cause.** The node checks only the files that it made, and a pipeline hides the failure of an early command.

**Tried.** Nothing yet. The node cannot tell such a deletion from the command's own.
