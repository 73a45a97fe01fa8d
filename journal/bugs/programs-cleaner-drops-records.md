# A program drops records if something deletes only a task's own temporary files

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** the author of [a related fix](programs-lost-folder-drops-records.md)
- **Tests:** `tests/programs/test_damaged_folders.py::test_a_task_is_run_again_if_a_cleaner_takes_only_its_temporary_file`

**How it showed.** A mapper kept its input in `held.tmp`, and read it back in a pipeline. With every `*.tmp` deleted once, it gave 400 of 500 records.

**Cause.** The node checks only the files that it made, and a pipeline hides the failure of an early command.

**Fix.** A task that ends well, but has changed its folder and written "No such file" to standard error, is run again. A command that does
so in three attempts running is taken to mean it. A command that discards the error, as with `2>/dev/null`, still hides the loss:
[nothing then tells it from the command's own deletion](../692-what-a-pipeline-hides.md).

**Cost.** Three calls to the file system for each task. A command that always reports such an error runs three more times, once for each job and node.
