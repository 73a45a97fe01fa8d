# A Delta table below a folder with `%` in its name, or an Iceberg table with distant metadata, has its files called gone

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/sql/test_lake_specs.py::test_an_iceberg_metadata_file_may_be_outside_its_table`, `tests/sql/test_lake_specs.py::test_a_delta_tables_path_may_have_a_percent_sign`

**How it showed.** The error advised restoring files that were there.

**Cause.** Listed names become URLs with no escaping. A metadata file in another folder called `metadata` is taken for a moved table.

**Fix.** The URL of each listed file of a Delta log is made from its folder's. An Iceberg table whose `write.metadata.path` is elsewhere is at
the location that its metadata gives.

**Cost.** None.
