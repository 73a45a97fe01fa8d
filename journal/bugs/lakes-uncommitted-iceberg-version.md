# An Iceberg table that is added by its root may be read at a commit that its catalog never accepted

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_a_commit_that_the_catalog_lacks_is_not_read`, `tests/sql/test_lakes.py::test_a_root_whose_commits_only_a_catalog_knows_needs_an_option_which_the_table_keeps`

**How it showed.** It gave the ids 1, 2 and 3 for 1 and 2.

**Cause.** The newest metadata file is taken, and only the catalog knows which was committed.

**Fix.** A root is refused unless its newest metadata file is committed by its name or by a hint, or the user gives `--newest-metadata` or a
snapshot's id. A definition from before format 6 is read as having the option.

**Cost.** Users of pyiceberg's roots give one option.
