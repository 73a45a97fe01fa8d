# An append of repetitive rows beside an expiry is taken for a compaction

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_unrecognised_compactions.py::test_an_append_beside_an_expiry_loses_no_row`

**How it showed.** Four files had 300 rows each, of five values. The oldest expired as one of 600 rows came. The count was 1,200 for 1,500, with a warning.

**Cause.** The new file has exactly the size of the expired one and its neighbour, and all of that neighbour's rows. Their compaction would leave
[the same bytes](../696-compactions-that-nobody-saw-start.md). The rule that a deletion makes equal rows a compaction extends this to files of one value.

**Fix.** Files that overlap [refuse queries](../841-only-the-owner-knows-a-compaction.md), until one side is gone or `--overlaps` says what they are.
