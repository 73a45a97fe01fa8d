# A pipeline's exact answer lacks records if its node's disk is full

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/programs/test_full_scratch.py::test_a_pipeline_counts_every_record_or_fails_on_a_full_disk`

**How it showed.** With the disk of a node's `--dir` full, the reducer `cut -f 1 | sort -u | wc -l` counted 0 of 600,000 keys. The answer was `final`,
with no warning. A full disk should only move a node's work.

**Cause.** A command's `TMPDIR` is on that disk. `sort` cannot write there, and the pipeline hides its failure. [The check of a task's folder](programs-lost-folder-drops-records.md)
looks for missing files (`programs/src/scratch.rs`), but not for room. Folders and the empty canary need none, so the task starts and counts.

**Fix.** A task does not count, and its work moves, if two of these hold: it made files, it reported a full disk, and the disk is full when it ends.
A command that discards its errors is still missed if the disk has room again by then.

**Cost.** One small write after each task that made files; not measured.
