# An Iceberg table can fail every query once a struct has none of the members that an older file has

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_nested_columns_are_not_refused.py::test_a_structs_members_may_be_replaced_by_another`

**How it showed.** `dest.postcode` was added, and its two other members were dropped. Even `count(*)` was then refused with "change the schema", which a lake does not allow. pyiceberg reads the table.

**Cause.** `tables/parquet/inspect.rs` asks Arrow's `can_cast_types`, which wants two structs to share a member, or to have equally many. `cast_strictly`, which does the reading, does not. (By reading.)

**Tried.** Nothing yet.
