# Tests that were changed

Each existing test whose expectation or limit has changed since 96875c7, why it was wrong, and what its second reader found.

- `tests/streams/test_senders.py::test_a_send_that_fails_midway_says_what_it_stored`: `pytest.raises` in place of `try`, so it now also fails if the send does not raise.
- `tests/api/test_terminal.py::test_an_error_does_not_pass_a_records_escapes_to_the_terminal`: runs on the plain harness with the administrator's token, and also demands that the value is quoted.
- `tests/api/test_early_endings.py::test_the_command_fails_if_someone_else_cancels_its_job` and `tests/api/test_stale_tables.py`: waiting for the job to start, and for the command, uses the harness's timeouts. What they assert is unchanged.
- `tests/external/test_store_overload.py::test_a_warm_cluster_answers_with_the_store_down_and_what_needs_the_store_waits`: also demands the warning on the unchecked estimate.
