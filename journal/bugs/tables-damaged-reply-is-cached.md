# One damaged reply from S3 is cached, and fails that node's queries for good

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/external/test_store_replies.py::test_a_streams_file_that_s3_once_served_damaged_is_fetched_again`

**How it showed.** A file that was served once with a flipped bit was still called corrupt after a restart.

**Cause.** Bytes are cached before they are checked, and a failed check evicts nothing.

**Fix.** A file that cannot be decoded has every range that was read of it evicted, so the next query fetches them again.

**Cost.** The query that met the damage still fails. A file that is truly corrupt is fetched by each query.
