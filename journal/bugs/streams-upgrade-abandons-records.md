# An upgrade that changes the stored format abandons every stream

- **Status:** fixed
- **Class:** 1
- **Reported as:** streams (by hand)
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_handover.py::test_a_cluster_that_96875c7_stopped_hands_over_each_record_and_window_once`

**How it showed.** A build refused records of another format, and the documented salvage gave 754 rows for 454 records,
with 3 missing.

**Cause.** Records are postcard, so any new field changed the format, and there was no migration.

**Fix.** The format stays 4. New data follows a record in the same value, or has a key of its own, and a plan is read in
either layout. The test starts this build on the folder of a cluster that the real 96875c7 stopped, with records in its
table and in its log, and a named query half way through a window. A later change of format has to keep that test
passing.

**Cost.** There is no way back: 96875c7 cannot read the plans that this build stores.

**Attacked.** By running, on the stopped cluster's folder, with the date five minutes after its stop. The first node was killed as soon as it was up, three were
started, every old batch was sent again, and one node was killed between resends. The table had each of 130 records once and on time. The named query,
and a new one from the start, gave the right windows. A handover on etcd or Kafka was not tried.
