# The page cuts long text, puts commas in years, inserts names unquoted, and exports a lone NULL as a blank line

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** none yet

**How it showed.** `EXPLAIN` could not be read. Errors' line numbers ignore leading blank lines, Jobs shows local times with no zone, and
one uncaught "object is not iterable" was seen.

**Cause.** Not traced.

**Tried.** Nothing yet.
