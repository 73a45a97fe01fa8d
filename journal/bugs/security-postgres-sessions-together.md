# One user's PostgreSQL sessions together can take all of a node's memory

- **Status:** fixed
- **Class:** 4
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/faults/test_fair_shares.py::test_one_users_postgres_sessions_together_stay_within_memory`

**How it showed.** 475 sessions that each sent most of a 2 MB message took a node of 512 MiB past twice its budget.

**Cause.** Each session's input buffer, prepared statements and portals were bounded, but a user may have 4,096 sessions.

**Fix.** One user's sessions may hold an eighth of `--memory` in those, or 32 MiB if that is more. The first 8 KiB of each are
free, so a short query is never refused. An input buffer that has grown is given back once it is empty.

**Cost.** Beyond the limit a Parse or a Bind fails, and a long message ends its session. What suspended portals have read
ahead has [its own limit](security-open-cursors-take-memory.md).

**Attacked.** By running 400 sessions that each held 1.5 MB in a bound parameter or a statement's name, and 120 with a long query, long settings
or a long Describe. The node of 512 MiB held at most 379 MiB when all were open, and the user had room again once they closed.
