# `cluster up` from another shell takes the store's keys from the nodes that start later on Ray

- **Status:** fixed
- **Class:** 3
- **Reported as:** clients 5
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/external/test_ray_control.py::test_cluster_up_from_another_shell_does_not_silently_drop_the_stores_keys`

**How it showed.** A node that was drained afterwards came back with no `AWS_*` variables.

**Cause.** The variables came from the environment of the latest `up`.

**Fix.** They are kept in the secrets folder, and a later `up` lays its own over them.

**Attacked.** By running: the variables outlived a bare `up`, and `down` and `up`, and a new key dropped the old session
token. [A refused `up`](clients-ray-refused-variables.md) broke it.

**Cost.** The keys are now on the launching machine's disk, readable by their owner only, beside the administrator's
token.
