# A command that looks for its node and kills it does so again after every restart

- **Status:** open
- **Class:** 4
- **Reported as:** security 4
- **Tests:** `tests/faults/test_large_values.py::test_a_program_that_kills_nodes_does_not_kill_them_after_every_restart[kills_its_grandparent]`

**How it showed.** A mapper that reads its node's process id from `/proc` and kills it. It needs the programmer role,
and does not happen by accident.

**Cause.** Commands run as the nodes' user, in the nodes' PID namespace. Deaths are never counted against a job, since
ordinary kills must fail none.

**Tried.** An intermediate parent, which stops only `$PPID`. The plan is a PID namespace for each job where namespaces
are allowed, and a way to store a cancel while no node is up.

**Cost.** None.
