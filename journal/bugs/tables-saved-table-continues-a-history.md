# Once its stream is dropped, a table is continued by a saved table of that name, in a query that reads both

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_types_that_new_files_change.py::test_only_a_stream_continues_a_table`

**How it showed.** `history` alone was refused, since its stream `live` was gone. Beside an analyst's table `live`, it had that table's rows as its own.

**Cause.** `language/catalog.rs` takes whichever of the query's tables has the stream's name. (By reading.)

**Fix.** A query is refused as its names are looked up, unless that name is a stream's.
