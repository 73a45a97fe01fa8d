# A copy of `cluster.json` in another folder no longer reaches a cluster with TLS

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-moved-cluster-keeps-old-paths.md)
- **Tests:** `tests/api/test_cluster.py::test_a_copy_of_cluster_json_reaches_a_cluster_with_tls`

**How it showed.** `firstlight jobs --cluster COPY` failed with "cannot trust COPY/secrets/ca.pem". It worked before that fix.

**Cause.** The path of the authority is always derived from the folder, even if that folder has no such file.

**Fix.** The path is replaced only if the folder has a certificate of its own.

**Cost.** None.

**Attacked.** A tester reran the test, and reached a cluster with TLS from the command and from Python, through copies with and without a certificate of their own.
Nothing was found. By reading, Python uses only the path that the manifest names.
