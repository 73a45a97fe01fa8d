# After the upgrade, an upload with `--decimal-comma` cannot give a column that has decimal points

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_reading_rules.py::test_an_upload_keeps_the_only_decimal_mark_that_its_column_has`

**How it showed.** `6bb287f8` rightly read an upload with prices like `1,5` and latitudes like `52.520` and `48.1351`. After the upgrade,
every query of the latitudes failed, since they "contradict --decimal-comma". The message and the changelog say to give a `--schema`,
but an upload's options cannot be changed, and an analyst cannot fetch its file. The upload may be their only copy.

**Cause.** The migration indexes such an upload again, under the new reading rules. Unlike a new upload, it is not read through first.

**Fix.** A column of an upload keeps the decimal mark that it was read with, if none of its values has the other mark. Its answers
say so, since one slip among `1.200` and `2.500` looks the same.

**Cost.** A column with both marks, or with dates that contradict `--date-format`, is still refused: there the release may well have been
wrong. So is the column above if the upload's index is lost, since only that has the earlier mark.
