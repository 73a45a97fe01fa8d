# A send that is repeated after `--add-columns` counts twice, or gets 409

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_odd_batches.py::test_a_send_that_is_repeated_after_new_columns_counts_once`, `tests/streams/test_odd_batches.py::test_a_batch_that_is_sent_again_after_new_columns_gets_200`, `tests/streams/test_odd_batches.py::test_pythons_send_can_be_repeated_after_new_columns`

**How it showed.** 30,000 records that were sent again with their key, after 50 columns were added, gave 60,000 rows. Two other resends got
409.

**Cause.** A batch was refused for its size by the present columns before its key was looked at, so the sender halved it under new keys. Its
digest, and Python's encoding of it, depended on the columns too. (By reading.)

**Tried.** Nothing yet.
