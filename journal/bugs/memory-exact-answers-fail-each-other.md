# Large exact answers that cannot spill, and each fit alone, run out of memory beside each other

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_partial_results.py::test_exact_answers_that_fit_alone_wait_for_each_others_memory`

**How it showed.** Eight jobs of commands, each with an answer of 35 MB and no `--output`, ran at once on two nodes of 256 MiB. Five failed, and
the coordinator reached 397 MiB. Alone, such a job ends.

**Cause.** Partial results are [bounded for each job](memory-partial-results-kill-coordinators.md), but not for a node, and are in no account. So
the job that is merging sees no rival to wait for. (By reading.) This is what remains of [the same failure in estimates](memory-partial-results-are-no-rivals.md).

**Tried.** Nothing yet.
