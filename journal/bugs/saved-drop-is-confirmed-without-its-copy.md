# A table that is dropped while the store is away comes back, if etcd is lost before the store returns

- **Status:** fixed
- **Class:** 2
- **Reported as:** what is left of `saved-names-are-lost-with-etcd`
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_awkward_starts.py::test_a_drop_while_the_store_is_away_is_refused_or_outlives_etcd`

**How it showed.** `DROP TABLE` was confirmed, and the next cluster inherited the table.

**Cause.** A change is reported even if its copy of the names has failed, so only etcd knows of it.

**Fix.** A drop or a rename first writes the present copy again, and is refused, or waits, while the store is away. If the store goes between that
write and the next, or is full, the copy is [repeated until it succeeds](../682-what-outlives-etcd.md), as before.
