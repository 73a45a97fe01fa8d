# An escaped item of an array loses its last space, or becomes NULL

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of clients and connectors
- **Tests:** `tests/api/test_postgres_array_text.py::test_a_backslash_protects_an_item_as_quotes_do`

**How it showed.** The parameter `{a\ ,\NULL}` gave `a` and NULL. By PostgreSQL's manual ("Array Input and Output Syntax") it holds `a `, with its space, and the
text `NULL`. It is rare, since the usual drivers quote such items.

**Cause.** `items_of_text` (`crates/server/src/postgres/parameters.rs`) remembers quotes but not backslashes when it trims an item and looks for `NULL`.

**Fix.** An item is trimmed only back to its last escape, and is not NULL if it has one. Only ASCII spaces are trimmed, and an open quote is an error.

**Cost.** None.
