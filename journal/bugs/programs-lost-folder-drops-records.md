# A program's exact answer lacks records if a running node's folder is lost

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/programs/test_lost_scratch.py::test_a_program_counts_every_record_though_a_nodes_folder_is_lost`

**How it showed.** With the files below one node's `--dir` deleted, `grep -F -f keep.txt | cut` gave 34,600 of 60,000 records as exact.

**Cause.** A job's files were unpacked once and linked into each task's folder. Nothing checked after a task that they had been there
throughout, and a pipeline hides the failure of an early command. (By reading.)

**Tried.** Nothing yet.
