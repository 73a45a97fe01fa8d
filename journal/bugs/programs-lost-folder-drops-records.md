# A program's exact answer lacks records if a running node's folder is lost

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/programs/test_lost_scratch.py::test_a_program_counts_every_record_though_a_nodes_folder_is_lost`, `tests/programs/test_damaged_folders.py::test_a_task_whose_file_is_damaged_is_run_again`, `tests/programs/test_damaged_folders.py::test_a_task_whose_own_temporary_file_is_deleted_is_run_again`

**How it showed.** With the files below one node's `--dir` deleted, `grep -F -f keep.txt | cut` gave 34,600 of 60,000 records as exact.

**Cause.** A job's files were unpacked once and linked into each task's folder. Nothing checked after a task that they had been there
throughout, and a pipeline hides the failure of an early command.

**Fix.** After each task, whatever its exit status, the node checks the job's files, the task's links to them, and a canary file beside its
folder, which stands for its temporary files. If any has gone or changed, the attempt is dropped, and made again with new copies. A command
that removes its own links or folder in three attempts running is taken to mean it. A cleaner that deletes only a task's temporary files,
and spares the older canary, would still go unseen.

**Cost.** A folder, a file and a few `stat` calls for each task; not measured. A command that writes to a file of its job, as only root
could without `chmod`, now fails the job.
