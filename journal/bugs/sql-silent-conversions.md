# A value changes silently when it is converted, as in `WHERE dt > 2024-01-01`

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 12
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_values.py::test_conversions_do_not_change_a_value_silently`, `tests/sql/test_conversions.py::test_a_number_is_not_a_time`, `tests/sql/test_conversions.py::test_a_string_literal_takes_the_type_of_its_peers`, `tests/sql/test_conversions.py::test_a_float_does_not_become_a_decimal`, `tests/sql/test_conversions.py::test_casts_have_their_usual_values`, `tests/sql/test_conversions.py::test_the_text_of_a_records_time_finds_it_or_is_refused`, `tests/sql/test_conversions.py::test_a_records_date_is_the_day_that_is_written`

**How it showed.** A date with its quotes forgotten was a day in 1975. `max(CASE ... THEN x ELSE '5' END)` ranked numbers as
text. An offset moved a `DATE` to the next day. `VALUES (0.1), (1e-20)` lost the float, as did `ANY`, `ALL` and lists.
`[2.6]::INT[]` truncated, and `1e300::FLOAT` was infinity.

**Cause.** Arrow's casts, and DataFusion's choice of a common type, are not SQL's.

**Fix.** Casts between numbers and times are refused, written or implied (`casts.rs`). A string literal among the
alternatives of a `CASE`, `coalesce` or the like takes their type, and other text there is refused. Floats win over decimals
in `VALUES`, lists and quantifiers (`common_type.rs`). After type coercion, `conversion.rs` replaces each cast that Arrow
would get wrong, at any depth of lists and structs.

**Cost.** Queries that cast times to or from integers, or that mix text and numbers in a `CASE`, are now refused, as they
are by DuckDB and PostgreSQL. A cast of a text column to a date or a timestamp makes one more pass over the text; that was
not measured.

**Attacked.** About 130 casts and mixtures of types, against DuckDB. Dropping the offset had made a new bug: streams and
text files move a record's time to UTC, so a filter with the record's own text missed it. Such bare text was then refused,
and [is now moved too](sql-offset-text-refused.md). Also mended: text lost its offset in an `IN` or `BETWEEN` that had
both kinds of timestamp, and kept it in `nullif`; floats inside structs became decimals; and a record's `DATE` was the
day in UTC. `AT TIME ZONE` of bare text is refused, as in DuckDB. `coalesce(dt, '2020-01-01')` is still refused, as it
was before.
