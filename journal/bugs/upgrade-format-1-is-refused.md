# A cluster that `03708d3` wrote, in format 1, is refused, so its tables, streams, tokens and jobs do not carry over

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `96875c7`
- **Found by:** a review of the releases
- **Tests:** none yet

**How it showed.** A node [reads formats 4 to 7](../../docs/upgrading.md#stored-formats), and does not start on any other. It changes nothing, so `03708d3` still runs the cluster.

**Cause.** Formats 2 to 4 changed the records' layouts before records [named their format](../../crates/model/src/stored.rs), and kept no reader of the earlier ones.

**Tried.** A whole conversion is written, in the commit "Convert a cluster of format 1 before its first node serves", and reverted in the next. It compiles and passes the lints, and **has
never been run**. It closes the cluster to `03708d3` for good, so it must not ship like that. [The design](../951-converting-format-1.md) has its choices. What remains:

1. Revert the revert. Build `03708d3`, and make the fixture with `python -m faults.stopped_format_1 BINARY`, which has not been run either.
2. Make `tests/faults/test_first_format.py` pass: undisturbed, killed at three points, and on two nodes at once.
3. Try what that fixture lacks: a stream with eight full files of 32 MiB, whose index is made again; a batch job and a continuous program that were running; an estimate that
   was stopped; etcd; Kafka, with a stream's own topic and an existing one; and a folder that the old `cluster up` made.
