# If etcd is lost, a stream's records cannot be recovered exactly once

- **Status:** fixed
- **Class:** 1
- **Reported as:** streams (by hand)
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_recovery.py`, `crates/storage/src/streams/tests.rs::a_stream_can_be_recovered_whenever_its_metadata_is_lost`

**How it showed.** The guide's salvage read the stream's folder as a table, and gave 754 rows for 454 records. That
folder also holds files that were merged into others, and lacks what is only in the log.

**Cause.** Only the manifests in etcd said which files count, and only the heads said where the log goes on.

**Fix.** Before it trims the log or deletes a file or a decision, a table writer copies its manifest and its partition's
head to the stream's folder, which also holds the definition. `firstlight stream recover NAME ID` checks that the folder
is whole, and puts those copies into a new cluster's etcd. Each partition then goes on as after a crash, so no new code
reads the log or removes duplicates.

The operator moves the folder. A cluster that fetched it would have to copy terabytes within a request, and could take a
stream from another cluster that is still running. The folder cannot be made readable as a table instead: no order of
writes makes a merge atomic there, and the last records are only in the log.

**Cost.** One new command. Every 10 s, each partition that has moved makes one more read and write in etcd, and a write,
a listing and a delete in the store. Records after the last copy are judged again, so one that came later than the
lateness allows may change its `_timing`. A stream of an older release can be recovered once this one has run it for 10 s.

**Attacked.** Each record was there once after a recovery on S3, of a stream that 96875c7 had made, and after three
losses in a row, two of them just after a recovery. Under load the log was still trimmed, merged files were still
deleted, and each partition kept one checkpoint. Only an administrator may recover, which `tests/api/test_access.py` now checks.
