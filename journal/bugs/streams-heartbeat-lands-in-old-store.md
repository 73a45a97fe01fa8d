# An old copy of the `--store` folder takes a stream's records if it is mounted under a running node in the middle of a heartbeat

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](streams-old-store-under-running-node.md)
- **Tests:** `tests/faults/test_stream_stores.py::test_an_old_copy_of_the_store_that_is_mounted_under_a_running_node_takes_no_record`, `crates/storage/src/streams/tests.rs::a_file_is_not_listed_if_the_store_was_swapped_while_it_was_written`

**How it showed.** A node was frozen as it raised the count of heartbeats, and an old copy took the store's place. The
table was committed to the copy. Once the real store was back, a query of the stream failed for a missing file, which
was only in the copy.

**Cause.** [A copy is told by its heartbeats](streams-old-store-under-running-node.md). A heartbeat checks the store,
writes to the metadata store, and then writes its marker, by path. A copy that is mounted in between gets the marker,
and passes from then on. A copy that is mounted between a commit's check and its writes gets that commit's file in the
same way.

**Fix.** A store must have the last marker that was seen in it, or two later ones. The real store always has, since a heartbeat deletes
only those below the last that it saw, and only after it has written its own. The copy has just the one stray marker, and so
gets no other. The table's writer also checks again between writing a file and listing it in the manifest.

**Cost.** Each commit and each merge makes one more listing of a small folder, and one more read of the metadata store.
The build of c8e72822 kept too few markers if the `heartbeats` folder held a stray file that sorts last, such as `Thumbs.db`.
This build refuses such a store until the marker that its message names is created, which in that case loses nothing.

**Attacked.** For false alarms, by a model of every order of the steps of up to three heartbeats at a time, over a few counts, with a crash
at any step. With two at a time, it also had listings that miss markers, and a node of 96875c7. The real store was never refused. By running: three
nodes on etcd, with six continuous queries, went through 20 pauses and four restarts, two of them after every node was
killed. None reported an old store, and all 80 records were tabled. The tests of full and absent stores, of backups and
of the handover pass. Stray files did no harm, but for the cost above. S3 was only read. The same model
[broke the fix with two heartbeats](streams-two-heartbeats-land-in-old-store.md), and that is mended by a stricter rule.
