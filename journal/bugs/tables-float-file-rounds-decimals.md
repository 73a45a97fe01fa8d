# One Parquet file of floats rounds the other files' decimals, and so merges long ids

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_types_that_new_files_change.py::test_a_new_file_of_floats_does_not_merge_ids`

**How it showed.** Two ids of 19 digits, stored as `DECIMAL(38,0)`, counted as one once a file had that column as floats, as pandas writes one with a gap.
Stored as `BIGINT`, they fail the query instead. But `v > 9007199254740992` missed a `BIGINT` of one more, with no error.

**Cause.** `check_integers_kept` in `tables/conversion.rs` checks only integers of 64 bits. (By reading.)

**Fix.** Decimals that a float would round fail the query, as integers do. Bounds that it would round are dropped, so no such block is skipped.
