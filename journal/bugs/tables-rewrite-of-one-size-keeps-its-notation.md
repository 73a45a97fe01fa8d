# A text file that is rewritten at the same size is read with its old contents' decimal mark and order of dates

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the upgrade's fixes
- **Tests:** `tests/sql/test_expired_evidence.py::test_a_rewrite_of_the_same_size_forgets_the_decimal_comma`, `tests/sql/test_expired_evidence.py::test_a_rewrite_of_the_same_size_forgets_the_order_of_dates`

**How it showed.** A table's only file had `a;12,50` and `b;13,25`. It was overwritten with `a;1.250` and `b;2.500`, which were read as 1250 and 2500 with no warning, also after
`table add`. `6bb287f8` gives 1.25 and 2.5, with a warning. Even as `a,1.250`, with another delimiter, it is 1250, though with a warning; one byte longer, it is 1.25.
After `25/01/2026`, a rewrite's `02/01/2026` is silently 2 January, where `6bb287f8` refuses it. `--reset` mends both.

**Cause.** Since [a related fix](tables-notation-is-forgotten.md), `earlier_notations` takes a file with its old path and size for a restored one, unless a value contradicts that.
It does not compare the contents.

**Fix.** A table that has learnt a decimal comma or an order of dates keeps a digest of each file's first 64 KiB. A file of the old path and size is taken for a
restored one only if that matches too. An earlier index of such a table is outdated, so its first query takes the digests.

**Cost.** One more read of each new file of such a table, and about 20 bytes a file in its index. A rewrite that keeps the size and the first 64 KiB keeps the notation.
