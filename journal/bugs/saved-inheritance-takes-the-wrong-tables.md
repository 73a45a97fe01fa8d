# A new cluster inherits dropped tables or a stranger's, or misses its own

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, and never released
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_awkward_starts.py::test_a_stranger_whose_etcd_has_the_same_address_inherits_nothing`, `tests/faults/test_awkward_starts.py::test_a_dropped_table_stays_dropped_though_only_the_oldest_folder_is_kept`, `tests/faults/test_awkward_starts.py::test_a_drop_is_copied_as_soon_as_the_store_takes_it`, `tests/faults/test_awkward_starts.py::test_a_successor_that_never_got_to_inherit_hides_nothing`

**How it showed.** A cluster with its own first token got another's tables. A dropped table came back if only the oldest cluster's folder had been kept, or if
the store had refused a write in the ten minutes before etcd was lost. A successor that had inherited nothing hid its predecessor.

**Cause.** A predecessor was known by its addresses alone. It counted as succeeded from when another folder named it, and only while that folder was kept. A failed copy
of the names waited for the garbage collector.

**Fix.** The first token must match too. A cluster notes each folder that it has finished inheriting, with all that this one had inherited. A failed copy is repeated every 2 s.

**Cost.** After a recovery with a new first token, the operator must name the predecessor.
