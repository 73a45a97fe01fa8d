# A folder is refused for an overlap, though leaving out one file would give each row once

- **Status:** open
- **Class:** 5
- **Reported as:** new, and never released
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_unsettled_folders.py::test_an_input_keeps_growing`

**How it showed.** An output was held back, and one of its Parquet inputs was written again with another row, twice. Queries then failed,
with the advice to remove one side. A text input does the same if it gains a row anywhere but at its end. Without `--follow-removals`,
`6bb287f8` kept the output out. By reading, [a tangled history](tables-refusal-outlives-a-compaction.md) also stays refused if its files
have an equal row by chance.

**Cause.** [Growth](tables-grown-file-of-a-compaction.md) is shown by a file's first bytes, or by the count of the rows that it shares with
the output. The count that it had when it was merged is known only until its first change.

**Tried.** Nothing yet.
