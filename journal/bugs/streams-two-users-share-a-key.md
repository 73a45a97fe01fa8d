# Two users' equal batches with one key are both acknowledged, and count once

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/streams/test_key_scope.py::test_two_users_batches_with_one_key_are_not_both_acknowledged_and_counted_once`, `tests/streams/test_key_scope.py::test_each_user_has_keys_of_their_own_across_a_restart`

**How it showed.** Both got 200, and the table had one record.

**Cause.** Keys belong to the stream, and not to the user.

**Fix.** A batch has a digest of its user's name, in the log and in its decision, and only one user's keys match. A key from before format 6 matches any user's.

**Cost.** A batch that is resent as another user counts again. Each stored key takes up to five more bytes.
