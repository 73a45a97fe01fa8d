# Once an old copy of the shared store is accepted, a stream's whole table is unreadable

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the tester of the operator's tools
- **Tests:** `tests/faults/test_accepted_loss.py::test_a_stream_goes_on_without_what_an_old_store_lacks_and_drops_nothing_later`, `tests/faults/test_accepted_loss.py::test_a_stream_that_is_newer_than_an_accepted_store_goes_on`, `tests/faults/test_accepted_loss.py::test_an_old_stores_file_that_was_merged_away_is_read_again_though_the_stream_stops`

**How it showed.** The store was restored from a backup, and the operator created the file that the refusal named. The stream took
batches and gave no warning, but every query of it failed on a missing file, and so did `table list`.

**Cause.** The manifest, in the metadata store, still listed the files that were written after the backup. And the operator's file was
just the missing heartbeat marker, so nothing could tell that a loss had been accepted.

**Fix.** The file has a name of its own, and the node that finds it counts an accepted loss in the cluster's record. Each partition's table
writer acts on that count once, before it writes a checkpoint. It replaces each missing part with the files that the store's old checkpoint
has for those rows, and with a gap for the rest, so rows keep their numbers. The same write of the manifest adds a row to `NAME_rejected`.
A continuous query that needs a gap's rows fails. A file that is missing at any other time is never dropped: queries of its table fail, as
does `table list`, until it is back. [One case was fixed later](store-accepted-copy-loses-its-last-seconds.md).

**Cost.** The cluster's record and a manifest may end with a count, and a manifest may list gaps. A table writer reads one more key as it starts.

**Attacked.** A tester reran its tests, and accepted old copies about 50 times, on three to six nodes that were running or stopped, with
continuous queries. In the three runs whose tables were checked, the rows and the noted losses added up, and a query that needed lost
records or windows failed. An object store was not tried. The fix caused a bug: [a race can stop every node for
good](store-accepted-twice-condemns-metadata.md).
