# A moved cluster looks for its samples at their old path, and builds them again

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of a fix
- **Tests:** `tests/faults/test_sealed_tables.py::test_the_migration_keeps_every_row_and_sample`

**How it showed.** That test, whose cluster is unpacked at a new path, failed in 2 of 23 runs. Its rows were right. The other runs ended before the new build of a sample began.

**Cause.** A segment's index holds the absolute path of its files, and only tables' indexes followed a move.

**Fix.** Segments follow a move by the same rule. The test now asks again after 3 s. [The lists of blocks by id](tables-block-lists-are-lost-in-a-move.md) still keep their old path.
