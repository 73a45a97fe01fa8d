# One user's planning keeps out others' submits, and stops all mapping

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 14, protocol 9
- **Found by:** the authors of the `security` and `protocol` reports on `96875c7`
- **Tests:** `tests/faults/test_fair_shares.py::test_one_users_submits_do_not_keep_out_anothers`, `tests/faults/test_fair_shares.py::test_one_users_planning_does_not_stop_all_mapping`

**How it showed.** Behind 200 slow submits, another user's `SELECT 1` had no reply in 40 s. Sixteen loops of
`/v1/explain` left a job with no chunk mapped.

**Cause.** Planning was first come, first served, ahead of all mapping, and charged to nobody.

**Fix.** A user has half of the places for submits, and two planning tasks for each thread, whether for a submit, an
explain or PostgreSQL's describe. On a busy node a leaky bucket holds each user's planning to half of the threads' time.

**Cost.** A user who plans without pause waits on a busy node.

**Attacked.** 80 queries at once under one token all ended, within 2 s. By reading, 64 slow plannings of one user left
no place for the attempts that race them; there are now 128.
