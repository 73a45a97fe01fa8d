# A node that spells --store otherwise silently founds an empty cluster of its own

- **Status:** fixed
- **Class:** 5
- **Reported as:** streams (by hand)
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_stores.py::test_a_node_that_spells_the_store_otherwise_founds_no_second_cluster`

**How it showed.** After a mount point was renamed, the nodes came up with no table and no stream. Nothing was deleted.

**Cause.** A cluster's keys in etcd are named after a hash of that text.

**Fix.** `cluster-ID/id` holds the text. A node that finds no cluster in etcd looks whether one of the store's is there
under its own spelling, and if so refuses to start.

**Cost.** A new cluster's first start lists the store's root.

**Attacked.** By running, on etcd: a trailing slash finds the cluster. With a doubled slash, `file://`, a symbolic link, `..` or a relative
path, the node does not start.
