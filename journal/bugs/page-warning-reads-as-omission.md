# The page says that records are left out for any warning

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_claims.py::test_a_warning_that_leaves_nothing_out_is_not_called_an_omission`

**How it showed.** A warning about a header gave "but some records are left out".

**Cause.** `Job.tsx` took any warning for an omission.

**Fix.** Only skipped records are called left out. The headline counts the warnings instead. No cost.
