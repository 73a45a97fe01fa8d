# An old backup of etcd loses records if the shared store is restored with it, and is noticed late if it is restored under running nodes

- **Status:** open
- **Class:** 1
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/faults/test_restores.py::test_a_restore_of_etcd_together_with_the_shared_store_loses_no_record`

**How it showed.** Both stores were backed up. A record was then acknowledged, put in the table and trimmed from the log. On the two
restored stores the node started, and its table was empty.

The second case has no test, since it is a race with the heartbeat. By hand, etcd's old values were put back under three running nodes,
as a restore with a raised revision would. A query counted 0 of 20 records, as its exact answer. All three nodes had exited after 1.2 s,
and the table's files were all still there.

**Cause.** Each store is checked against the other, so two that go back together agree. A running node notices at once only a
revision that falls. Otherwise it goes on until it next compares the stores.

**Tried.** [The third kind of restore](streams-restore-before-a-heartbeat.md) is fixed. No fix can bring back the records of the first
case: once the log is trimmed, their only copy is in the store that the restore overwrites. The log cannot be the witness that refuses
the start either, since it may be restored too, and the cluster is then exactly as it was at the backup. For the second case, every
answer would have to wait for a listing of the store. That was not built, because answers from a warm cache must outlast the store's
outages. Never restore such a backup: [recover the streams](../../docs/recovery.md#if-etcd-is-lost-or-restored) instead.
