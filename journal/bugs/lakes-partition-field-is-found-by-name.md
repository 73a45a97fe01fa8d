# An Iceberg partition column with a name such as `depot-id` is read as NULL, and deletes cross its partitions

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/sql/test_lake_specs.py::test_an_iceberg_partition_column_has_its_values_whatever_its_name`, `tests/sql/test_lake_specs.py::test_an_equality_delete_stays_in_its_partition`

**How it showed.** The whole column was NULL. With the field `dest.country`, an equality delete took a row of another partition.

**Cause.** The library found a partition's values by their names in Avro, which writers must respell, and took NULL for one that it missed.
(By reading.)

**Tried.** Nothing yet.
