# An Iceberg table that is added by its root may be read at a commit that its catalog never accepted

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_a_commit_that_the_catalog_lacks_is_not_read`

**How it showed.** It gave the ids 1, 2 and 3 for 1 and 2.

**Cause.** The newest metadata file is taken, and only the catalog knows which was committed. (By reading.)

**Tried.** Nothing yet.
