# Partition values that are not UTF-8 are merged into one

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](programs-bytes-merged.md)
- **Tests:** `tests/sql/test_file_types.py::test_partition_values_that_are_not_utf8_stay_apart`

**How it showed.** The folders `name=M%FCller` and `name=M%F6ller` were one group.

**Cause.** Decoding replaced each such byte by the same character.

**Fix.** Such a value stays as it is written in the folder's name.

**Cost.** A table that an older build indexed with such a folder must be added again. Until then, a filter on the new
spelling skips the folder.

**Attacked.** Such a table was added by the build before, queried, and added again, which showed that cost.
