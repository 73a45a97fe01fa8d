# A flipped bit in a saved table or an upload gives another exact answer

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools, and one of the clients
- **Tests:** `tests/faults/test_saved_table_files.py::test_a_damaged_saved_table_gives_an_error_and_never_other_rows`, `tests/faults/test_saved_table_stores.py::test_damage_to_a_saved_table_in_the_shared_store_gives_no_other_answer`, `tests/faults/test_sealed_tables.py::test_a_flipped_bit_is_an_error_until_the_file_is_restored`, `tests/faults/test_sealed_tables.py::test_a_changed_object_is_an_error_and_a_restored_one_is_not`, `tests/faults/test_sealed_tables.py::test_the_migration_keeps_every_row_and_sample`

**How it showed.** In 8 of 10 flips the sum was another, with no warning.

**Cause.** The files had no checksums, and their folder was followed like an added table's, so a changed file was a new version.

**Fix.** A saved table is a list of files with a checksum for each page, which every read checks. The migration to format 6 seals the stored ones. See [the decision](../620-sealed-tables.md).

**Cost.** One node reads each new table once more. Reads are widened to whole pages, and hashed.
