# A UUID inside a struct or a list, an `ENUM`, and a categorical duration are read from Parquet as bytes or integers

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](tables-nested-int96-and-interval.md)
- **Tests:** `tests/sql/test_file_types.py::test_a_uuid_inside_a_struct_a_list_or_a_map_is_text`, `tests/sql/test_file_types.py::test_an_enum_as_avro_writes_it_is_text`, `tests/sql/test_file_types.py::test_durations_stay_durations_in_any_layout_and_unit`

**How it showed.** A nested UUID was 16 bytes, so it did not equal its own text. Avro's enums came back in hexadecimal.
Five seconds in a dictionary or a list view were the number 5. Files with durations in two units were refused, with
advice that no schema could follow.

**Cause.** Only top-level UUIDs were converted, and durations were restored only in the commonest layouts.

**Fix.** UUIDs and enums are text at any depth (`parquet/as_text.rs`). Durations are restored in every layout, and take
the finest unit of any file.

**Cost.** Blocks are not skipped by an enum's statistics. A table that an older build indexed keeps its types until it
is added again.

**Attacked.** Tables that the build before had added were queried, and then added again. One failed: its struct had a
UUID beside a field that was widened between files. That is mended, and a unit test in `as_text.rs` covers it.

Another reader ran that mend: 5510eb55 added tables with such a struct alone, in a list and in another struct, and their answers were the same after an upgrade.
Newly added, UUIDs beside widened fields, bytes and another file's text were text. Maps could not be tried so, since 5510eb55 refuses to widen them.
