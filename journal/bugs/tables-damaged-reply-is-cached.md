# One damaged reply from S3 is cached, and fails that node's queries for good

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/external/test_store_replies.py::test_a_streams_file_that_s3_once_served_damaged_is_fetched_again`

**How it showed.** A file that was served once with a flipped bit was still called corrupt after a restart.

**Cause.** Bytes are cached before they are checked, and a failed check evicts nothing. (By reading.)

**Tried.** Nothing yet.
