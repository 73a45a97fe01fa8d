# On Ray, another token in `cluster.json` cuts the commands off from their nodes

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/external/test_ray_secrets.py::test_cluster_up_finds_its_nodes_with_another_administrators_token`

**How it showed.** After the token was replaced, as [the guide](../../docs/security.md#tokens-and-roles) says, `cluster up` failed after five minutes with "has yet to free the cores". A node that was
drained then stayed down, and `cluster down` left Ray's cores reserved.

**Cause.** The actors are named by the token's digest (`cluster` in `cli/src/cluster/ray/launcher.rs`). The old ones keep the resources, and nothing looks for them.

**Tried.** Nothing yet.
