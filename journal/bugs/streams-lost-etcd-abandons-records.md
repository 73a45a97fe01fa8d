# If etcd is lost, a stream's records cannot be recovered exactly once

- **Status:** open
- **Class:** 1
- **Reported as:** streams (by hand)
- **Tests:** `tests/faults/test_stream_stores.py::test_a_streams_records_can_be_salvaged_once_each_after_etcd_is_lost`

**How it showed.** The guide's salvage reads the stream's folder as a table. That folder also holds files that were
merged into others, and lacks what is only in the log.

**Cause.** Only the manifests in etcd say which files count, and only the heads say where the log goes on.

**Tried.** Nothing yet. The plan: copy each manifest to the shared store before the log is trimmed or a file deleted,
and let `stream create` adopt an old stream's folder and log from there. The reader that salvages a stopped partition's
log can then do the rest.

**Cost.** None.
