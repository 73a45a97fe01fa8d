# A node deletes a `programs` folder that it did not make

- **Status:** fixed
- **Class:** 1
- **Reported as:** tables 26
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/programs/test_program_values.py::test_a_node_does_not_delete_files_that_it_did_not_make`

**How it showed.** `firstlight node --dir X` removed the user's `X/programs/`.

**Cause.** It emptied its scratch folder at each start.

**Fix.** It removes only the folders named `task-firstlight-*`. The spill folder and the cache already removed only
their own files.

**Cost.** None.

**Attacked.** By running `node` and `cluster up`, with restarts, in folders that had a user's files under such names as
`programs`, `spills`, `cache`, `log` and `store`. [One file was deleted](programs-node-deletes-users-spill-file.md),
which is fixed.
