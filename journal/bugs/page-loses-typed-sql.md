# The page overwrites unsaved SQL when a job is opened or a token is revoked

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** none yet

**How it showed.** Saving an empty editor also empties a saved query.

**Cause.** Not traced.

**Tried.** Nothing yet.
