# A Delta or Iceberg table fails every query once a struct has gained or lost a member

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_nested_columns_are_not_refused.py::test_a_lakes_struct_may_gain_a_member`

**How it showed.** After `dest.city` was added, or `dest.zip` dropped, even `count(*)` was refused with "change the schema", which a lake does not allow.
`docs/lakes.md` promises such changes at any depth. The release `6bb287f8` does the same.

**Cause.** `check_declared` in `tables/parquet/inspect.rs` asks Arrow's `can_cast_types`, which wants two structs to have equally many members.
`cast_strictly`, which does the reading, matches them by name. (By reading.)

**Tried.** Nothing yet.
