# A saved table's part that is damaged before its job ends is sealed as it is

- **Status:** fixed
- **Class:** 2
- **Reported as:** what is left of `saved-tables-have-no-checksums`
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_changes_in_flight.py::test_a_part_that_is_damaged_before_its_job_ends_gives_no_other_rows`

**How it showed.** One bit of a part was flipped just before its `CREATE TABLE` stored its ending. The statement succeeded, and the table had another sum.

**Cause.** The checksums are taken by reading the files back after the job has ended, so they vouch for whatever the store has by then.

**Fix.** Each part is digested as it is written, and the table's `_SUCCESS` lists the digests. The seal computes them again from the bytes that it hashes. If a part differs, is missing or
is extra, the statement fails and changes nothing.

**Cost.** A saved table's bytes are hashed twice more.
