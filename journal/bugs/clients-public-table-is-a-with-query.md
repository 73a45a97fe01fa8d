# On the PostgreSQL port, `public.t` reads a `WITH` query called `t` in place of the table

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_postgres_dialect.py::test_a_table_that_is_named_with_its_schema_is_no_with_query`, `tests/sql/test_postgres_dialect.py::test_an_alias_may_be_called_public`

**How it showed.** After `WITH e AS (SELECT * FROM public.e WHERE id < 6)`, `count(*)` of `public.e` was 6, and not the table's 24. So a share
of the whole came out as 100%. Naming a `WITH` query after the table that it filters is a common style.

**Cause.** `Statement::of` drops every `public.` from the text, whatever names are in scope. For the same reason, `public.x` of an alias or a
struct that is called `public` reads another `x`.

**Fix.** `public.` is kept before a name that a `WITH` query may have, and the engine takes such a name for the table's.
It is also kept if something else in the statement is called `public`. Before a function, or a name of two parts, it is still dropped.

**Cost.** `FROM public.t` is now accepted from every client.

**Attacked.** A tester ran 34 statements with quoted names, joins, subqueries and aliases, and `public.t` never read a `WITH` query.
[An alias `public` that ends the statement](clients-alias-public-ends-a-statement.md) is still dropped. `1::public.int4` is now refused if something else is called `public`.
