# Tests that were changed

Each existing test whose expectation or limit has changed since 96875c7, why it was wrong, and what its second reader found.

