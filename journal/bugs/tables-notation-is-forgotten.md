# An upgrade or a restore changes a CSV table's amounts, once the file that showed its decimal mark has expired

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/sql/test_expired_evidence.py::test_a_restored_file_keeps_its_decimal_mark`

**How it showed.** A table with `--follow-removals` had learnt from `1.234,5` that `1.250` is 1250, and kept to that after the first
file had gone. After the upgrade from `6bb287f8` the same file gave 1.25, with a warning that a decimal point was assumed. Queries of
`1,250` and `01/02/2026` failed instead. The upgrade does this if any column has times with offsets. A restore of the files, or a
`chmod`, does it to any text table.

The same upgrade also takes in a file that the table had refused, and so turns a column of numbers into text, with a warning.

**Cause.** What was learnt is kept only through the files that an index reuses. An outdated index is not reused, nor a file with a new
fingerprint. `refuse_other_reading` does not compare notations, and is skipped for an outdated index.

**Fix.** An outdated index passes on its notations. So does a file that has kept only its path and size, unless a value contradicts
them: it may have been converted in place. A new file that would turn a column into text is refused across an upgrade too.

**Cost.** After a restore, a column of nothing but `1,250` that was read with a decimal point is refused until the option is given.
The point may only have been assumed.
