# On Ray, restarting a node overwrites new secrets with the old ones

- **Status:** fixed
- **Class:** 4
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/external/test_ray_secrets.py::test_a_new_authority_stays_when_the_nodes_are_restarted`

**How it showed.** The authority in `DIR/secrets` was replaced and the node restarted, as [the guide](../../docs/security.md#the-secrets-folder) says to do after a theft. The node came back with
the old authority, and the operator's new `ca.key` was overwritten by the old, with no word.

**Cause.** The monitor reads the secrets once, at its start (`LauncherRequest::new`), and `NodeAgent.install` writes that copy before it starts a node, on the monitor's own
machine too. So passwords and renewed certificates go back as well. By reading, a file that was deleted from `DIR/secrets` also stays on the other machines.

**Fix.** The monitor reads `DIR/secrets` each second, and never writes it. Every other machine's copy is made equal to it, which also deletes files.
