# If etcd is lost, so are views, published windows, and the names and owners of saved tables

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `tests/faults/test_reliance_on_etcd.py::test_what_was_saved_keeps_its_name`, `tests/faults/test_successor_clusters.py::test_names_owners_and_rows_outlive_two_losses_of_etcd_and_the_old_folders`, `tests/faults/test_successor_clusters.py::test_a_saved_table_in_an_object_store_outlives_etcd`, `tests/faults/test_successor_clusters.py::test_a_cluster_on_another_etcd_inherits_only_when_it_is_told_to_and_only_once`

**How it showed.** [The recovery guide](../../docs/recovery.md) admits it.

**Cause.** Only etcd says what each stored object is.

**Fix.** Names and owners are copied to the store before a change is reported. A new cluster inherits the views and tables of the one that had its `--etcd`, `--store` and first token, or of
one that the operator names. See [the decision](../682-what-outlives-etcd.md). Published windows are still not served by the new cluster: `--since` computes them again from the recovered stream.
A change that is made while the store is away [is still at risk](saved-drop-is-confirmed-without-its-copy.md).

**Cost.** One more write to the store for each change of a name, and its report waits up to 10 s for that. The first start after a loss copies the tables.
