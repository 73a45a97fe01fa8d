# A stored batch that is sent again after the upgrade can be told that it does not count

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_resends_across_upgrades.py::test_a_batch_that_the_old_release_stored_is_a_repeat`

**How it showed.** The nodes of `6bb287f8` were killed under load, and a sender repeated its last batch to the new build. It got 409,
"this one does not count; send it with a new key", though the table had the batch. A sender that obeys counts it twice. It takes a
stream with `--epoch` that has gained a timestamp column, and a batch whose only times as numbers are in that column.

**Cause.** `Stream::body_digest` now looks for the unit's use only in the columns that the stream had when it got the unit. The
release looked in all of them, and its digests are compared with the new ones for an hour.

**Fix.** Before such a stream reports a conflict, the node compares the first batch's digest with the release's forms of it. If one
matches, the reply is that of a repeat. The sequencer leaves the second batch out either way, so decided chunks replay the same.

**Cost.** In a stream with `--epoch` that has gained columns, a keyed batch's lines are held until it is admitted.
