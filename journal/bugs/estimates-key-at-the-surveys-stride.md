# With `--sample-by`, `unseen` was too small for a key that recurs at the survey's stride

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](estimates-large-key.md)
- **Tests:** `tests/sql/test_unseen_rows.py::test_unseen_allows_for_a_large_key_that_recurs_at_a_fixed_stride`

**How it showed.** One key had 30 rows in every eighth block, 150 in all, and 0.43% of the table. With three seeds of four, an estimate lacked its
group and said that no missing group could hold over about 0.1%.

**Cause.** The build [adds up only the eight largest keys of a block](estimates-large-key.md), and leaves a thinly spread key to the survey. The
survey read blocks at a fixed stride, and so could miss all of them.

**Fix.** The survey reads one block at random from each of 256 equal parts of the table. The choice still depends only on the table's files.

**Cost.** The gap between two surveyed blocks may be twice as long. A key that is in no surveyed block, and is never among a block's eight
largest, is still missed.

**Attacked.** The test's table was run with the key in every 4th, 8th, 16th and 32nd block, at six offsets and with three seeds each: `unseen` always allowed
for it. By reading, no part is empty, and a table of up to 256 blocks is surveyed as before. The test passed five times of five, and fails without the fix.
