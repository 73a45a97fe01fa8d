# One user's open PostgreSQL cursors can take all of a node's memory

- **Status:** fixed
- **Class:** 4
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/faults/test_fair_shares.py::test_one_users_open_cursors_stay_within_memory`, `tests/faults/test_fair_shares.py::test_cursors_that_had_no_room_to_read_ahead_give_each_row_once`

**How it showed.** 200 cursors, from each of which one row had been fetched, took a node past its budget of 512 MiB.

**Cause.** A suspended portal holds a batch of its answer, a converted slice of that, and a reader's buffer. Only its text
was counted, and a session may have 4,000.

**Fix.** One user's suspended portals may hold an eighth of `--memory` in jobs' rows, or 32 MiB. Beyond that, rows are dropped,
and read again from the stored result when the client asks for them, so nothing is refused. The rows of a catalog query or of
`EXPLAIN` cannot be read again, and count with [the user's statements](security-postgres-sessions-together.md).

**Cost.** A fetch from a portal whose rows were dropped reads the result again from its start.

**Attacked.** 24 cursors that do not fit together were read in turn, in pieces of four sizes, and each gave every row once.
A second reader did the same on two nodes, in pieces of eight sizes, with answers that have no `ORDER BY` and with wide rows.
