# A `sha256` that is cast to bytes, or compared with them, is taken for its hexadecimal text, as in DuckDB but not in PostgreSQL

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](sql-functions-of-text-differ.md)
- **Tests:** `tests/sql/test_functions.py::test_a_digest_that_is_used_as_bytes_is_right_or_refused`, `tests/sql/test_functions.py::test_bytes_beside_a_digest_are_not_refused`

**How it showed.** Through a subquery, an alias, a cast or `max`, the hexadecimal text is encoded again. `sha256(s) = decode('…', 'hex')` selects no
row. The build before the fix treats the digest as bytes, as PostgreSQL does. DuckDB refuses `encode` of two arguments.

**Cause.** `sha256` now gives text. `is_hex_digest` in `language/macros.rs` knows it only if it is written directly inside `encode`, and
both `encode` and a comparison with a `BLOB` take any text for its bytes.

**Tried.** `encode` of computed text is now refused, which ends the cases of a subquery, an alias and `max`. A digest that is cast to a `BLOB`,
or compared with one, was still taken for its hexadecimal text. That is DuckDB's answer, and not PostgreSQL's. To undo the fix would make
`sha256(s) = '…'` wrong again, which is the commoner use.

**Attacked.** A tester ran twelve uses of `encode` and `sha256`. A digest that is encoded directly is right, one from a subquery is refused, and one that is cast to
bytes is encoded twice, as said above. `encode` of a plain column of text, which worked before, is refused too; it works with a cast.

**Fix.** Since that attack, a cast of a digest's text to a `BLOB` is refused, whether it is written or implied, and the error says to write
`decode(sha256(x), 'hex')`. `language/hashes.rs` follows the digest through expressions, aliases, aggregates, unions and subqueries.

**Cost.** DuckDB's `sha256(s)::BLOB` is refused, and so is such a cast of anything that is computed from a digest's text. Columns are followed by
name, so in a join a namesake of a digest may be refused too.

**Attacked again.** A tester compared 33 uses of `sha256` with DuckDB and the build before, and found no wrong answer. Digests of digests still work.
Four casts to `BLOB` are newly refused, two of them of a `CASE` that has a digest only in its condition.
