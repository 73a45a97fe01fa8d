# An output onto an empty folder of HDFS is accepted, and fails once all its work is done

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of clients and connectors
- **Tests:** `tests/external/test_hdfs_folders.py::test_an_output_onto_an_empty_folder_is_written_or_refused_at_once`

**How it showed.** The output's folder had been made beforehand, as by `hdfs dfs -mkdir`. The job ran to its end, and failed with "something else took … just as the job
ended", which was untrue. Its hidden staging folder stayed. S3 refuses a marked folder at the submit.

**Cause.** `check_vacant` (`crates/storage/src/output/objects.rs`) looks only for files, so a folder that holds none, at any depth, seems vacant. The last rename then finds it.

**Fix.** The submit looks for the folder in its parent's listing, and refuses it.

**Cost.** One more request for each output on HDFS.
