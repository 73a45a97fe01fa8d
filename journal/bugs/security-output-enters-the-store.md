# If `--allow-output` is above the store, an analyst can write among the cluster's own objects

- **Status:** fixed
- **Class:** 4
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/programs/test_outputs_in_the_store.py::test_an_output_in_the_clusters_own_folder_is_refused`

**How it showed.** With `--store data/store --allow-output data`, outputs below `cluster-ID/` were accepted. One in a stream's
`checkpoints/0/` made a later `stream recover` fail, as if the checkpoint were damaged. Those in `samples/` and `indexes/` were
deleted as garbage, though an output is never to be deleted.

**Cause.** `AllowedOutputs::admit` keeps outputs away from the secrets, and `check_outside` from added tables. Nothing checks the store.

**Fix.** An output's resolved path may not lead through any cluster's folder, which is known by its name. Nor may it be among the
embedded logs, or the accepting node's spills or cache.

**Cost.** No folder above an output can be named `cluster-` and 16 hexadecimal digits.
