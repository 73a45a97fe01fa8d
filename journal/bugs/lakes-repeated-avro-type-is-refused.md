# An Iceberg table with two partition columns of one decimal type is called malformed

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_lake_identities.py::test_two_partition_columns_may_have_one_decimal_type`

**How it showed.** "Two named schema defined for same fullname: decimal_9_2". `6bb287f8` read the table.

**Cause.** pyiceberg defines the type once for each field. The Avro library refuses that in the schema that [the new reader of manifests](lakes-partition-field-is-found-by-name.md) gives it.

**Fix.** A repeated definition gets another name.

**Cost.** None.
