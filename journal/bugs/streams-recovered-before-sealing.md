# A stream of format 4 that is recovered before its migration is never sealed, so damage to its files goes unseen

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `tests/faults/test_successor_clusters.py::test_a_stream_of_format_4_is_sealed_when_it_is_recovered`

**How it showed.** [The decision](../111-sealing-old-files.md) admits it.

**Cause.** The migration runs once for a cluster.

**Fix.** `stream recover` seals the files of a stream whose first file has no checksums of its own.

**Cost.** Such a recovery reads all the stream's unsealed files before it returns. If it times out, a repeat goes on from there.
