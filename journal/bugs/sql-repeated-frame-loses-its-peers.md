# A second use of a query turns the `RANGE` frame of `first_value` into `ROWS`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_frame_keeps_its_peers_when_used_twice`

**How it showed.** A count was 3,622 for 3,749.

**Cause.** The rewrite that settles a repeated plan's order replaced the frame.

**Fix.** No frame or `ORDER BY` is rewritten any more. See [journal 640](../640-one-order-for-peers.md).

**Cost.** None.
