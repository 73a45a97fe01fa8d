# A send that is repeated after `--add-columns` counts twice, or gets 409

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_odd_batches.py::test_a_send_that_is_repeated_after_new_columns_counts_once`, `tests/streams/test_odd_batches.py::test_a_batch_that_is_sent_again_after_new_columns_gets_200`, `tests/streams/test_odd_batches.py::test_pythons_send_can_be_repeated_after_new_columns`, `tests/streams/test_resends_after_new_columns.py`

**How it showed.** 30,000 records that were sent again with their key, after 50 columns were added, gave 60,000 rows. Two other resends got
409.

**Cause.** A batch was refused for its size by the present columns before its key was looked at, so the sender halved it under new keys. Its
digest, and Python's encoding of it, depended on the columns too.

**Fix.** A batch that is too large leaves a placeholder under its key, and the log's order says whether an earlier try counts. The digest goes by the columns
that the stream had when it got its unit. Python cuts batches without regard to columns, and after a 409 offers the batch as fewer columns would have had it written.
A repeat's reply is made by the revision that decided the first try. See [the decision](../611-resends-across-new-columns.md).

**Cost.** In a stream that has gained columns, a 413 may use up its key. With `--epoch`, lines are parsed twice up to the first that has a number for a time.
Python encodes a record twice if a column changes one of its floats. None of that was timed.
