# With `--sample-by`, a job stopped without a large group and said that none could be missing

- **Status:** fixed
- **Class:** 2
- **Reported as:** samples 9
- **Found by:** the author of the `samples` report on `96875c7`
- **Tests:** `tests/sql/test_unseen_rows.py::test_unseen_allows_for_a_large_key_wherever_it_is_stored`

**How it showed.** One key filled 7 of 2,048 blocks. Nine of ten jobs stopped without its group, and said `unseen: 0.0001`.

**Cause.** The size of the largest key came from a survey of 256 blocks.

**Fix.** The build, which reads every key, adds up the eight largest of each block, and keeps the 256 largest sums. The
larger of that and the survey's figure is used. A key that is spread thinly over many blocks is the survey's to find.

**Cost.** The build counts each block's keys in a hash table.

**Attacked.** By running: the large key as text, as NULL, in a CSV file and in an appended file. None gave too small an `unseen`. A key that
[recurs at the survey's stride](estimates-key-at-the-surveys-stride.md) did.
