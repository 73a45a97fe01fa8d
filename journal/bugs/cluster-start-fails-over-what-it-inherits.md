# No node starts if an old table has an empty object in S3, its names are damaged, or a revocation cannot be written again

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, and never released
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_awkward_starts.py::test_a_table_with_an_empty_object_is_inherited`, `tests/faults/test_awkward_starts.py::test_damaged_names_stop_no_start_and_are_inherited_once_they_are_restored`, `tests/faults/test_awkward_starts.py::test_a_node_with_a_revoked_first_token_starts_though_it_cannot_record_that_again`

**How it showed.** `6bb287f8` saved a table in S3. After an upgrade and a loss of etcd, every start failed with a 416. A flipped bit in the old cluster's names stopped the start too.
So did a store that refused a write, if the node's first token had been revoked.

**Cause.** The copy asked for a range of the empty `_SUCCESS`. The other two failures were passed on, though the node needs neither step.

**Fix.** An empty object is written without being read. The other two are logged, and tried again at the next start.

**Cost.** One more request for each inherited object.
