# On HDFS, a closed folder that is no part of a table fails all its queries

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of clients and connectors
- **Tests:** `tests/external/test_hdfs_folders.py::test_another_users_hidden_folder_fails_no_query`, `tests/external/test_hdfs_folders.py::test_a_glob_needs_no_access_to_a_folder_that_it_does_not_match`

**How it showed.** Another user made `.hive-staging_1`, with mode 700, in a table's folder. Until it was gone, every query was refused with
"cannot follow its files … Permission denied", though hidden names are left out of a table. Nor could `lake/scans-*/*.csv` be added beside a closed `lake/payroll`.
The other tests run as HDFS's superuser.

**Cause.** `Address::list` and `list_flat` (`crates/storage/src/objects/listing.rs`) enter every folder. Hidden names and the glob are applied only
afterwards (`visible_objects` in `crates/storage/src/tables/listing.rs`). On a disk, `walk` skips such folders.

**Tried.** Nothing yet.
