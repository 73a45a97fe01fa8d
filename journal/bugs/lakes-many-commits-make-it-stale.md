# A small Iceberg table gives old answers for a minute once it has had 1,000 commits

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/sql/test_lake_specs.py::test_a_small_iceberg_table_is_followed_for_every_query`

**How it showed.** A count after an append was 1 for 2.

**Cause.** Metadata files count towards the limit of 1,000.

**Fix.** Only data files count towards that limit.

**Cost.** In a store, each query's poll of such a root takes a request for each 1,000 files in `metadata/`. Not measured.
