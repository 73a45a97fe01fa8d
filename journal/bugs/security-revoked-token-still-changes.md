# A revoked administrator's token can still replace tables, and drop and create sinks

- **Status:** open
- **Class:** 4
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_operator_slips.py::test_a_revoked_administrator_changes_nothing`

**How it showed.** Straight after a revocation at one node, another took the change in 17 of 18 tries.

**Cause.** The guard asked etcd only on routes whose least role is `administrator`. Other handlers had to remember to, and three did not.
(By reading.)

**Tried.** Nothing yet.
