# Two users' equal batches with one key are both acknowledged, and count once

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/streams/test_key_scope.py::test_two_users_batches_with_one_key_are_not_both_acknowledged_and_counted_once`

**How it showed.** Both got 200, and the table had one record.

**Cause.** Keys belong to the stream, and not to the user. (By reading.)

**Tried.** Nothing yet.
