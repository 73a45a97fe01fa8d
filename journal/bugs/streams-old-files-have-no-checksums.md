# A flipped bit gives a wrong exact answer if it is in a stream's file that `96875c7` wrote

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_handover.py::test_a_flipped_bit_in_a_file_that_96875c7_wrote_is_never_shown`

**How it showed.** With one bit flipped in the table of a cluster that `96875c7` had stopped, a sum was 3586, for 3570.

**Cause.** Only [newer files have checksums](streams-flipped-bit-in-table.md). A small old file gets them when it is merged, but a full
one is never rewritten. The old files of a table of windows have none either.

**Tried.** No fix can find damage that came before the upgrade, as the test's does. The damaged file is valid Parquet, its values lie within
its statistics, no hash of it was ever stored, and the log that held its records is trimmed. Refusing all such files would lose every old
record. Later damage could be found by rewriting each old file once. That was not built: it copies a stream's whole history, under the
indexes and snapshots that name those files, and it would vouch for any damage that is already there.
