# A node whose folder was deleted cannot spill until it is restarted

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs, and one of the operator's tools
- **Tests:** `tests/faults/test_reruns.py::test_nodes_still_spill_after_their_folders_were_lost`, `tests/faults/test_saved_table_files.py::test_a_nodes_folder_may_be_lost_at_any_time`

**How it showed.** After `rm -rf` of idle nodes' `--dir`, every query that spilled ended with "gave up after 8 tries: cannot write".

**Cause.** The folder of spills is made only at the start.

**Fix.** Spills and the cache create their files through one function, which makes any missing folders, for their owner alone.
