# A batch of records with no time kills a node, if the time's column has a long name

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](security-sparse-batches.md)
- **Tests:** `tests/faults/test_large_values.py::test_rejected_lines_do_not_each_repeat_a_long_name`

**How it showed.** 90,000 lines of `{}`, sent to a stream whose time has a name of 30 KB, took a node past twice its budget.

**Cause.** Each line's reason for being rejected quoted the whole name.

**Fix.** It quotes 60 characters, as it does of a value.

**Cost.** None.

**Attacked.** By running. A long name cannot come back through a type, because a stream refuses nested types and `ENUM`. By reading, a
value of the wrong type quotes only the key that its own line holds.
