# A large stream is unreadable once its stopped cluster is restored from a backup, or moved

- **Status:** fixed
- **Class:** 1
- **Reported as:** streams 8
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_stores.py::test_a_large_stream_survives_a_backup_or_a_move_of_its_stopped_cluster`

**How it showed.** After `tar c` and `tar x`, or a rename of the folder, every query failed with "has changed since its
table was added".

**Cause.** A stream's indexes held each file's full path and its time to the nanosecond, or its ETag, and could not be
made again.

**Fix.** An index's folder is replaced by the store's present one as it is loaded. Files that Firstlight wrote are known
by name, size and checksums. That also covers a repeated PUT that gets a new ETag.

**Cost.** None.

**Attacked.** By running: after `tar` and a rename, a stream of 400,000 records, its rejected lines and a running query's table gave the
same answers, and the stream took more records and extended its sample.
