# A plain record is refused as a header or as totals

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in no release
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_csv_lines.py::test_a_first_record_may_have_numbers_that_look_like_names`, `tests/sql/test_csv_footers.py::test_a_note_that_mentions_a_total_may_repeat_the_only_other_flag`

**How it showed.** A file that starts with `2026-01-01,2000` was refused. So was one that ends with `total loss of the parcel,1`, below zeros and one other 1.

**Cause.** [The signs of doubt](../695-asking-about-doubtful-files.md) looked at the numbers alone.

**Fix.** A date above dates, or a label that recurs, outweighs numbers that look like names. Zeros make no sum, unless the line is called nothing but a total.
