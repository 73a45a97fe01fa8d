# The page's errors for an upload name another file, and look like a success

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** none yet

**How it showed.** They name `upload.csv`, advise options that the page lacks, and do not say that the old table was kept.

**Cause.** Not traced.

**Tried.** Nothing yet.
