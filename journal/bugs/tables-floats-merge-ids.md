# Long ids are merged because their column is taken for floats

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](tables-values-beyond-inference.md)
- **Tests:** `tests/sql/test_file_types.py::test_text_is_not_inferred_as_floats_that_would_merge_its_values`, `tests/sql/test_file_types.py::test_a_long_integer_beyond_the_inference_sample_is_not_rounded`, `tests/sql/test_file_types.py::test_long_integers_are_not_rounded_because_another_parquet_file_has_floats`

**How it showed.** 9007199254740993 became ...992 if its CSV column also had a `NaN`, or if another Parquet file had
that column as floats, as pandas writes integers with a gap. The codes `12e345` and `13e999` were both infinity.

**Cause.** Integers beside floats were always widened to `DOUBLE`, and the parser of floats overflows to infinity.

**Fix.** In text, such a column is inferred as `VARCHAR`, and such a value beyond the inference sample makes its record
bad. An integer that is a float's shortest digits, as JavaScript writes it, still counts as a float. In Parquet, whose
types are chosen from footers, an integer that would be rounded fails the query, with its file and the advice to give
`--schema`. A declared `DOUBLE` rounds, as asked.

**Cost.** DuckDB reads all these as rounded floats. A text table that an older build inferred as `DOUBLE`, and that has
such a value, must be added again. Parquet's integers that are read as floats are checked, which was not measured.

**Attacked.** The largest and smallest floats, and long integers that a float holds exactly, stay `DOUBLE`. Headers were
detected as before. A CSV table that the build before had added with a rounded integer failed every query, as with any
bad record, and answered once it was added again.
