# An old copy of the `--store` folder that is mounted for a moment stops a stream for good

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](streams-two-heartbeats-land-in-old-store.md)
- **Tests:** `tests/faults/test_stream_stores.py::test_a_stream_goes_on_once_the_real_store_is_back_in_place_of_an_old_copy`

**How it showed.** Under load, a copy that was five seconds old was swapped in for up to 1.5 s at a time. Two of three partitions
stopped, and the continuous query failed. Senders got 400, "gone or damaged", from then on, though the real store was back and had
those pages. No acknowledged record was lost. The test fails on the build from before that fix too.

**Cause.** A page of decisions that is missing counts as lost. A sequencer that takes over, or a table writer, then has a halt
stored, and does not check first that the folder is the real store.

**Fix.** A sequencer, a table writer and a query's coordinator believe that a page is lost only if it is missing again between two
checks of the mount. By reading, a query's map task that needs such a page just then can still fail the query, which loses nothing.

**Cost.** Two checks of the mount before a real loss is reported.

**Attacked.** A tester read the change, reran its test, and swapped an old copy in 42 times under load on three nodes with etcd, with a kill
and pauses between. No partition stopped, and all 582,933 records and 147 windows were right. One-off queries failed on missing files while
the copy was mounted, and none gave a wrong answer.
