# A restore of both stores behind a trim is not refused for a newer stream, an existing topic, or a log that is silent for 5 s

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `tests/faults/test_restored_streams.py::test_no_node_starts_on_stores_that_lack_a_newer_stream`, `tests/faults/test_restored_streams.py::test_a_name_that_is_newer_than_the_backup_uses_no_number_twice`

**How it showed.** [The recovery guide](../../docs/recovery.md) admits it.

**Cause.** The check at the start needs a witness in the stream's own log: see [the decision](../112-witnesses-of-a-restore.md).

**Fix.** A stream's id now begins with its cluster's, so a log of a forgotten stream refuses the start. The other two cases cannot be refused without refusing a start after an
ordinary outage, of the cluster or of Kafka. Their partitions halt and say what is missing, which is where an accepted refusal leads too. A silent log now also raises the floor of
windows' numbers. For an existing topic, [that is still open](windows-numbers-reused-over-an-expired-topic.md). See [the decision](../681-what-a-restore-forgets.md).

**Cost.** Each start lists Kafka's topics, and waits up to 5 s for that.
