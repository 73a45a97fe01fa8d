# On the PostgreSQL port, some parameters and patterns change their meaning

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 15
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_values.py::test_postgres_parameter_keeps_its_meaning`, `tests/sql/test_postgres_dialect.py::test_a_parameter_selects_postgresqls_rows`, `tests/sql/test_postgres_dialect.py::test_a_constant_cast_to_numeric_keeps_its_digits`, `tests/sql/test_postgres_dialect.py::test_a_uuid_has_one_spelling`, `tests/sql/test_postgres_dialect.py::test_an_escape_in_similar_to_is_not_taken_for_a_letter`

**How it showed.** `x > ANY($1)` ranked `{8,100}` as text. `LIKE $1` took a driver's `\_` for two characters. `$1::numeric`
kept 12 places. A `uuid` sent as text kept the driver's spelling.

**Cause.** The port passed these to the engine as they were, and the engine's dialect differs.

**Fix.** The items of `ANY` and `ALL` are cast to the other side's type. The port adds `ESCAPE '\'` to each pattern that has
none, sizes a `numeric` by the constant that is cast to it (`postgres/respelling.rs`), and spells a UUID in the standard
way.

**Cost.** On this port a backslash in a pattern must now be doubled to match itself, as in PostgreSQL.

**Attacked.** About 30 shapes of pattern, with comments, casts, subqueries and the `~~` operators. The `ESCAPE` was put
in the middle of a pattern that had `FILTER`, `OVER` or a sign, which made a syntax error; that is mended. `SIMILAR TO`
still took a backslash for a letter, and now refuses it on this port.
Of about 35 parameters of no stated type, the items of `ANY` and `ALL` were rounded to a decimal column's scale, and now get
up to 18 places. Beside a decimal in a `CASE` or `coalesce`, such a parameter takes its scale, as text does in DuckDB.
