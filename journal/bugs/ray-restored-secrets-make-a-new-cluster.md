# The guide's steps after the loss of the monitor's machine fail, and overwrite the restored token

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/external/test_ray_secrets.py::test_cluster_up_goes_on_from_a_restored_secrets_folder`

**How it showed.** With `DIR/secrets` in place and no `DIR/cluster.json`, `cluster up` asked "how many nodes?". With its first options, it replaced `secrets/cluster.json`, and so the
administrator's token, and found none of the nodes that ran.

**Cause.** `ClusterManifest::exists` looks only for the link `DIR/cluster.json`, which is outside that folder. The new token then [names other actors](ray-new-token-strands-the-nodes.md).

**Tried.** Nothing yet.
