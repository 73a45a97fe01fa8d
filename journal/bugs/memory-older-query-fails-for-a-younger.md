# A query that fits a node alone runs out of memory because of a younger one

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_a_query_that_fits_alone_does_not_fail_beside_a_younger_one`

**How it showed.** A join whose small side loads slowly failed in 4 of 4 runs, if a long query was submitted 0.1 s after it.

**Cause.** An older query neither waited for a younger one's memory nor made it give way.

**Fix.** It gives way once, the younger job's program is unloaded, and it then goes first ([631](../631-who-pays-for-a-shortage.md)).
Programs of under a sixteenth of the budget are not unloaded, nor are those of continuous jobs.

**Cost.** The younger job may lose its tasks on that node, and waits 30 s before it loads there again, unless the older one ends sooner.
