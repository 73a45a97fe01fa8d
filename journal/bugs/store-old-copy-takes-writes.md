# An old copy of `--store` under running nodes takes windows, results, saved tables and new streams, which are then lost

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage, and one of the clients
- **Tests:** `tests/faults/test_store_copies.py::test_running_totals_outlive_a_visit_of_an_old_copy_of_the_store`, `tests/faults/test_store_copies.py::test_published_windows_outlive_a_visit_of_an_old_copy_of_the_store`, `tests/faults/test_store_copies.py::test_what_is_saved_during_a_visit_of_an_old_copy_of_the_store_is_kept_or_refused`, `tests/faults/test_store_copies.py::test_an_earlier_result_outlives_a_visit_of_an_old_copy_of_the_store`, `tests/faults/test_store_copies.py::test_a_stream_that_is_created_during_a_visit_of_an_old_copy_of_the_store_can_be_read`, `tests/faults/test_saved_table_stores.py::test_what_is_saved_while_the_store_is_not_the_real_one_is_refused_or_kept`

**How it showed.** A copy stood in the store's place for some seconds. Once the real store was back, confirmed windows, running totals,
archived results, tables, uploads and views were gone.

**Cause.** Only a stream's table checks where its writes landed. Other writers check the cluster's id, which a copy has.

**Fix.** Every write of `SharedStore` checks the mount before and after, and then looks for its object. The callers' checks are deleted. A saved table's parts, which are
written by path, are confirmed before they are sealed. See [the decision](../680-one-durable-write.md).

**Cost.** In a folder, each write also lists the heartbeats and reads one key of the metadata store, so it waits while that is away. Not measured.
