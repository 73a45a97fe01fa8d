# Once its stream is dropped, a table is continued by a saved table of that name, in a query that reads both

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_types_that_new_files_change.py::test_only_a_stream_continues_a_table`

**How it showed.** `history` alone was refused, since its stream `live` was gone. Beside an analyst's table `live`, it had that table's rows as its own.

**Cause.** `language/catalog.rs` takes whichever of the query's tables has the stream's name. (By reading.)

**Tried.** Nothing yet.
