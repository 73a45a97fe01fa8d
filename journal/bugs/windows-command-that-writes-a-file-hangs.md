# A continuous command that writes to a `--file` is `running` and silent for ever

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/streams/test_programs_that_change_files.py::test_a_continuous_command_that_writes_to_its_file_gives_a_window_or_an_error`

**How it showed.** A mapper sorted its `--file` in place. In 130 s the job published none of 65 windows and gave no error, and 849 partitions were
moved. Only its log had the cause. The guide says that such a command fails its job.

**Cause.** Since [a task's folder is checked](programs-lost-folder-drops-records.md), a file that changes at every attempt is a transient failure
(`on_damage` in `programs/src/shell.rs`). A batch job gives up after eight of those, and a continuous one never does.

**Fix.** A file that is changed, rather than lost, in all three attempts is the command's own failure, which no other node retries.

**Cost.** None known.
