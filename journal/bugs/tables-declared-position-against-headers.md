# Under a declared schema, a CSV file's columns are swapped, or one is taken for another

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](tables-declared-schema-changes-values.md)
- **Tests:** `tests/sql/test_file_types.py::test_a_declared_schema_does_not_match_by_position_against_the_headers`, `tests/sql/test_file_types.py::test_a_declared_schema_still_renames_columns_by_position`

**How it showed.** With the schema `id INT, kg INT`, the pounds of a file headed `id,lb` were added to the kilograms of
one headed `id,kg`. With `a INT, b INT`, files headed `kg,km` and `km,kg` were read in the same order.

**Cause.** A header with other names than the schema's is matched by position, and each file was matched alone.

**Fix.** The table is refused if one name would fill two columns, or if a header that has some of the schema's names has
another in the place of a column that a second file names (`text/header_agreement.rs`). A schema with the headers' own
names settles it.

**Cost.** A column that was only renamed between files cannot be told from one that was replaced. It must be declared
under both names, and joined with `coalesce`.

**Attacked.** Headers that are reordered, shorter, longer, in another case, padded, or that repeat a name were read as
before. A table that the build before had added with contradictory headers still answered, and was refused only when it
was added again.
