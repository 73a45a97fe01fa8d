# Different maps are sent as the same text, and a struct can lose a field on its way to a client

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](clients-struct-with-map.md)
- **Tests:** `tests/sql/test_file_types.py::test_different_maps_are_sent_as_different_text`, `tests/sql/test_file_types.py::test_a_struct_that_repeats_a_name_does_not_lose_a_field`, `tests/api/test_python_values.py::test_an_answer_keeps_a_field_whose_name_looks_like_two`

**How it showed.** The string `NULL` in a map looked like a NULL, and the one value `1, b: 2` like two entries. `{'a':
1, 'A': 2}` came back with one field. In Python, a field called `ship DATE, local` raised `KeyError`, or in a large
answer became two NULLs.

**Cause.** A map's strings were never quoted. A JSON object keeps one value for each name. Python finds a struct's
fields in the text of its type, where names are not quoted.

**Fix.** A string in a map is quoted if it could be misread. A struct that repeats a name fails the query, as in DuckDB.
Python checks the names that it parsed against those of the values.

**Cost.** In a small answer, the fields of a struct with such a name have JSON's types, so its dates and decimals are
text.

**Attacked.** Maps of timestamps, and of lists with NULLs and empty strings, were run. Structs with no given names, from
`row`, `struct` and `arrays_zip`, are not refused.
