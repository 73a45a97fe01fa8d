# An accepted copy's unlisted file is taken back though its rows are damaged, and the table's queries fail

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](store-accepted-copy-loses-its-last-seconds.md)
- **Tests:** `tests/faults/test_accepted_loss.py::test_an_old_stores_unlisted_file_is_left_out_if_its_rows_are_damaged`

**How it showed.** A backup held a file that was newer than its checkpoint, with a sound footer and damaged rows. Once the loss had been accepted, queries
of the table failed, and named that file as corrupt. The build before the fix counts its records as lost, and answers.

**Cause.** Only the footer is checked before a file is listed. By reading, a damaged file that the checkpoint lists has always been taken back in this way.

**Fix.** The whole of such a file is checked against its seal first, and a damaged one is left out.

**Cost.** Accepting a loss reads those files, which hold about 10 s of records.

**Attacked.** A tester ran the test and read the change. Only the acceptance of a loss reads a file in this way, so plain use is not touched. Nothing
was found, and no other damage was tried.
