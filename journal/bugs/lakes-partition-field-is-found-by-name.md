# An Iceberg partition column with a name such as `depot-id` is read as NULL, and deletes cross its partitions

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/sql/test_lake_specs.py::test_an_iceberg_partition_column_has_its_values_whatever_its_name`, `tests/sql/test_lake_specs.py::test_an_equality_delete_stays_in_its_partition`, `tests/sql/test_lake_identities.py::test_a_partition_column_reads_as_it_would_from_the_files`, `tests/sql/test_lake_identities.py::test_a_manifest_that_lacks_a_partition_field_is_refused`, `tests/sql/test_lake_identities.py::test_a_random_history_of_odd_names_keeps_every_value`

**How it showed.** The whole column was NULL. With the field `dest.country`, an equality delete took a row of another partition.

**Cause.** The `iceberg` crate found a partition's values by their names in Avro, which writers must respell, and took NULL for one that it missed.

**Fix.** `manifest_file.rs` finds them by field id, and refuses a manifest that lacks one. Older indexes and samples are built again. See [660](../660-values-of-lakes-and-text.md).

**Cost.** Each Iceberg table is indexed and sampled once more after the upgrade.
