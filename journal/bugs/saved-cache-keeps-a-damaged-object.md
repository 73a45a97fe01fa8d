# A saved table in an object store still fails after its damaged file is restored

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, from the fix of `saved-tables-have-no-checksums`
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_sealed_tables.py::test_a_node_that_met_a_damaged_object_reads_it_once_it_is_restored`

**How it showed.** A node that had met a flipped bit went on calling the restored file corrupt, even after a restart. For a missing object, the error advised
`table add`, which refuses it, and for one that was cut short, running the job again.

**Cause.** The node's disk cache took the bytes before they were checked, under a key that a restore does not change. The other two errors were an added table's.

**Fix.** Pages that fail their checksums are evicted, and read once more from the store itself. All three errors advise a restore.

**Cost.** One more request before a damaged page is reported.
