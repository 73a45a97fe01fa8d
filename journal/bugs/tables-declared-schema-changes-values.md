# A declared schema gives a column another value

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 20
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_file_values.py::test_a_declared_schema_does_not_change_values`

**How it showed.** `{"id":1,"ID":99}` gave 99, a declared column that no header had was all NULL, and a Parquet 1.9 read
as INT was 1.

**Cause.** The last key won in any case, CSV had no check for a missing column, and Arrow's cast truncates.

**Fix.** The exact key wins, the missing column is refused, and a fraction in an integer column fails the query with the
file's name.

**Cost.** None.

**Attacked.** About 50 small tables were read under a schema. Decimals, keys in another case and headers in another
order held. [Numbers read as times, overflow and the day of a text](tables-declared-type-invents-values.md) did not, nor
did [headers that are matched by position](tables-declared-position-against-headers.md).
