# On Ray, a `cluster up` whose options are refused still replaces the store's keys

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the review of two other fixes ([one](clients-ray-unusable-option.md), [the other](clients-ray-variables.md))
- **Tests:** `tests/external/test_ray_control.py::test_a_cluster_up_whose_options_are_refused_leaves_the_stores_keys_as_they_were`

**How it showed.** `cluster up` was run with a bad option and other `AWS_` keys. It failed and put the old options back,
but the next node to start had the other keys.

**Cause.** The variables were stored before the options were tried, and only the options were put back.

**Fix.** The old variables are put back with them. An `up` that changes only variables stores them untried, as before.

**Cost.** None.

**Attacked.** By reading, and by running its test. The old variables are stored before the monitor that reads them is
restarted, and a cluster that had none gets none. A `cluster up` that is killed while it waits puts back neither options
nor variables.
