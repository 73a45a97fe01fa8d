# A node that must restart comes back after being told to stop, or dies if its file was replaced

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](security-runaway-threads.md)
- **Tests:** `tests/faults/test_runaway_threads.py::test_a_node_that_is_told_to_stop_while_it_drains_to_restart_stays_stopped`, `tests/faults/test_runaway_threads.py::test_a_node_restarts_though_an_upgrade_has_replaced_its_file`

**How it showed.** A second reader found both in the backstop for runaway threads. 96875c7 had neither.

**Cause.** SIGTERM was not listened to once the drain had begun. And the path of a program whose file has been replaced
names no file.

**Fix.** SIGTERM, Ctrl-C and an operator's drain call the restart off. A replaced program is run from `/proc/self/exe`.

**Cost.** None.

**Attacked.** By reading, and then by running: [an operator's drain was ignored](security-drain-during-a-restart.md) once the restart's own had
begun. A second restart from a replaced file was only read, and seems sound.
