# A node that lacks the embedded log makes an empty one, and loses the records that it acknowledges

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, and never released
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_awkward_starts.py::test_a_node_without_the_embedded_log_acknowledges_nothing`, `tests/faults/test_awkward_starts.py::test_a_log_that_is_gone_is_made_again_only_on_request`

**How it showed.** A second node started with an empty `log` folder. It acknowledged four batches, and none reached the table. There was no warning.

**Cause.** The [mending of a restored log](streams-log-needs-its-empty-folders.md) also made logs that were missing altogether.

**Fix.** Only a log whose folder is there is mended. That folder now has a file, so that any backup keeps it. A missing one gives a warning.

**Cost.** The operator must create the folder of a log that is really gone.
