# Python cannot read a struct that has a map before another field

- **Status:** fixed
- **Class:** 3
- **Reported as:** clients 20
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/api/test_python_values.py::test_python_reads_a_struct_that_has_a_map_before_another_field`

**How it showed.** `.rows` raised `KeyError`.

**Cause.** `MAP` was taken for a part of the next field's name.

**Fix.** `MAP` and `UNION` are known types.

**Cost.** None.

**Attacked.** Nested structs, and names with spaces, commas and brackets, were run. [A name that contains a type and a
comma](clients-nested-values-merged.md) broke it.
