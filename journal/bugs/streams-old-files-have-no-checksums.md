# A flipped bit gives a wrong exact answer if it is in a stream's file that `96875c7` wrote

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_handover.py::test_a_bit_that_flips_after_the_upgrade_in_a_file_that_96875c7_wrote_is_never_shown`, `crates/storage/src/tables/seal.rs::a_detached_seal_protects_a_file_as_well`

**How it showed.** With one bit flipped in the table of a cluster that `96875c7` had stopped, a sum was 3586, for 3570.

**Cause.** Only [newer files have checksums](streams-flipped-bit-in-table.md). A small old file gets them when it is merged, but a full
one is never rewritten. The old files of a table of windows have none either.

**Fix.** The migration to format 5 hashes each old file, and [stores the hashes beside it](../111-sealing-old-files.md). The old files of a
table of windows need nothing: new queries read a folder of a later layout, whose files have checksums.

**Limit.** No fix can find damage that came before the upgrade, as the first test's did. The damaged file is valid Parquet, its values lie within
its statistics, no hash of it was ever stored, and the log that held its records is trimmed. The upgrade step says so, and the test now flips
the same bit after the upgrade.
