# A late `table add` can bring back a dropped table, and a hedged `drain` can stop a newer node

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the code
- **Tests:** `tests/api/test_late_requests_of_operators.py::test_a_late_copy_of_an_add_does_not_bring_back_its_table`, `tests/api/test_late_requests_of_operators.py::test_a_late_drain_spares_the_node_that_has_started_since`

**How it showed.** By reading, and then by sending each request again after a drop or a restart.

**Cause.** An add was fenced only if its client had given it up, and not if a retry of the same attempt had succeeded. A drain named only the node.

**Fix.** An add that succeeds marks its attempt, and a later copy changes nothing. Clients name the incarnation that they mean to drain. It costs
one small key in etcd for each add, which is kept, and one more request for each drain.
