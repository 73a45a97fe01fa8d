# The upgrade changes an upload's records, and drops its warnings

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in no release
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_reading_rules.py::test_an_earlier_release_s_uploads_keep_their_records_and_their_warnings`

**How it showed.** Of the uploads to `6bb287f8`, one with `1, "Fragile" goods` became unreadable, one with ditto marks lost a row, and one with an empty
row gained one. Those with totals or a header of years kept their wrong sums, and lost their warnings.

**Cause.** An upload is indexed again by [the new rules](../695-asking-about-doubtful-files.md), and cannot be given options. The upgrade gave it two, which
did not cover spaces or empty rows, and which count as the user's confirmation.

**Fix.** The list of files records that the table is from an earlier format. Such an upload's lines are read as before, and each doubt is a warning.

**Cost.** One byte in the list. An upload whose old index is lost before the upgrade is read by the new rules.
