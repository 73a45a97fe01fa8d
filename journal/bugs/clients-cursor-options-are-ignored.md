# `BINARY` and `WITH HOLD` are accepted for a cursor, and ignored

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of clients and connectors
- **Tests:** `tests/api/test_postgres_cursors.py::test_a_binary_cursor_gives_binary_rows_or_is_refused`, `tests/api/test_postgres_cursors.py::test_a_cursor_with_hold_outlives_its_transaction_or_is_refused`

**How it showed.** A simple `FETCH` from a `BINARY` cursor gave the integer 1234 as the four bytes of its text. A libpq program that trusts its
own declaration reads those as 825,373,492. A cursor `WITH HOLD` was gone after `COMMIT`: the guide says that cursors end there, but nothing refuses the option.

**Cause.** `Statement::of` (`crates/server/src/postgres/statement.rs`) skips every word between the cursor's name and `FOR`.

**Fix.** Both are refused with `0A000`.

**Cost.** A client that says `WITH HOLD`, and fetches within the transaction, must leave it out.
