# One new partition folder with an offset moves the other partitions' days, in a time zone

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_types_that_new_files_change.py::test_a_new_partition_does_not_move_the_days_of_the_others`

**How it showed.** In New York, the rows of `day=2026-03-01` were of 28 February once a folder `day=2026-03-02T00%3A00%3A00Z` had come. There was no warning.
A new file that stores the column as an instant does the same. One that stores it as an integer made `v=007` into 7, and one with a date cut a folder's hours off.

**Cause.** The fix of [the same bug in files](tables-zoned-file-moves-the-others.md), `mixed_zones::settle`, sees only the files' own schemas, and not their folders' values. (By reading.)

**Fix.** A column whose folders mix instants with dates or local times has a warning, and can be read only in UTC. A new file that would give the folders' values another type is refused.
