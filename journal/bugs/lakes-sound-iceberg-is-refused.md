# Some sound Iceberg tables are refused as malformed

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/sql/test_lake_specs.py::test_an_iceberg_table_is_read_after_a_partition_field_is_dropped`, `tests/sql/test_lake_specs.py::test_an_iceberg_table_is_read_after_a_former_partition_column_is_dropped`, `tests/sql/test_lake_specs.py::test_an_iceberg_partition_column_may_have_any_letter`, `tests/sql/test_lake_specs.py::test_two_iceberg_partition_fields_may_have_one_decimal_type`, `tests/sql/test_lake_specs.py::test_an_iceberg_table_may_be_partitioned_by_a_uuid`, `tests/sql/test_lake_specs.py::test_an_iceberg_partition_may_be_an_instant_before_1970`, `tests/sql/test_lake_specs.py::test_an_iceberg_table_is_read_after_its_upgrade_to_format_3`

**How it showed.** Seven kinds were, such as one partitioned by a `uuid` or by `région`, and one upgraded from format 1 to 3.

**Cause.** The `iceberg` crate checked an old spec as if it were new, and demanded a sequence number of every snapshot. The Avro library refused some names and misread UUIDs.

**Fix.** Manifests are decoded without those checks, and a missing sequence number is 0.

**Cost.** None known.
