# On the PostgreSQL port, a revoked token starts jobs, and a change after a no-break space passes for a query

- **Status:** fixed
- **Class:** 4
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_revoked_changes.py::test_no_change_passes_for_a_query`, `tests/faults/test_revoked_changes.py::test_an_open_session_starts_no_job`

**How it showed.** At a node whose watch had not heard of a revocation, the token's open session still ran queries. With a no-break space or
`public.` before it, `CREATE OR REPLACE TABLE` replaced a table too, while the client got an error. So it did in a read-only session, with no fault.

**Cause.** The port confirmed a token only for what it took for a change. It tells that by the first token of the client's text, while the
engine skips all of Unicode's white space, and gets a text without its qualifiers.

**Fix.** The port confirms the token before every query's job, and refuses a query that the engine's own parser reads as a change.

**Cost.** A query on that port may wait for a read of the metadata store, as one over HTTP does.
