# A stopped cluster with TLS cannot start once its folder has been moved

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester of the operator's tools
- **Tests:** `tests/api/test_cluster.py::test_a_stopped_cluster_starts_in_the_place_to_which_it_was_moved`

**How it showed.** `cluster up` failed with "cannot trust OLD/secrets/ca.pem". Without TLS, the nodes made their old folders again,
and spilled to the disk that the cluster had been moved off.

**Cause.** `cluster.json` holds those paths in full, and they were believed.

**Fix.** They are derived from the cluster's folder whenever the file is read.

**Cost.** None.
