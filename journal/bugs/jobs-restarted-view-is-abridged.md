# A long `CREATE VIEW` that starts again after an upgrade saves a view without the middle of its text

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_restarted_statements.py::test_a_view_that_is_saved_after_an_upgrade_has_its_whole_text`

**How it showed.** The last node of a build died just as it took a `CREATE VIEW` with a list of 2,000 codes. The new build ended the job with `final`, and the view
had 836 of the codes from then on. The moment is short, since such a job is.

**Cause.** `submission_of` in `node/src/operations/restart.rs` plans `plan.statement`, which is abridged to 32 KiB. If both cuts fall within strings or comments,
that still parses. `means_the_same` compares `work`, which for a view is only `SELECT 'Created view …'`, and never `change`.

**Fix.** A statement that may have been abridged is never planned again. Its job ends with `resubmit`, since only the client has the whole
text.
