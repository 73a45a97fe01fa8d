# `trim`, `lower`, `\w`, `string_to_array` and `sha256` give other values than DuckDB's

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_functions.py::test_functions_of_text`, `tests/sql/test_functions.py::test_a_digest_that_is_encoded_as_in_postgresql_is_encoded_once`

**How it showed.** `trim` kept a no-break space, so `GROUP BY trim(city)` split a group. `\w`, `\d`, `\s` and `\b` matched beyond
ASCII. `string_to_array('', ',')` was empty, so `unnest` lost the row. `sha256` gave bytes, which equalled no stored hash. `lower('İ')`
had two letters, and `levenshtein` counted letters and not bytes.

**Cause.** DataFusion's functions, which mostly follow PostgreSQL, were used as they are.

**Fix.** `language/texts.rs` replaces or wraps them. `sha256` gives hexadecimal text, and PostgreSQL's `encode(sha256(x), 'hex')` keeps
its value (`language/macros.rs`).

**Cost.** These functions now differ from PostgreSQL's on its port too: write `\pL` for any letter. `trim` and `lower` copy their text,
which was not timed. The SQL crate names `regex-syntax`, which it already linked.

**Attacked.** A tester compared about 40 expressions over six kinds of text with DuckDB and the build before the fix. Those that DuckDB
answers have not got worse. But a digest that is used as bytes, as in PostgreSQL, [is now silently
wrong](sql-digest-is-encoded-twice.md).
