# Adding a table hangs for an hour if its node freezes while it indexes

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the tester of clients and connectors
- **Tests:** `tests/faults/test_abandoned_adds.py`

**How it showed.** The first of three nodes was frozen once it had begun to index. After 160 s, neither the command nor Python had turned to another.

**Cause.** Indexing is not hedged, and its reply has no keepalive. The node was checked only beforehand.

**Fix.** Both clients probe the node meanwhile, and after 10 s of silence turn to another, up to three times. So that the first node
[changes nothing when it wakes](clients-hedged-change-is-replayed.md), each attempt has an id, and names those that it replaces. They are marked in the metadata store before it begins.
An attempt looks for its mark between reading the table's entry and swapping it.

By reading, two gaps remain. A proxy may send the probes to other nodes, and the client then waits as before. And the swap cannot tell that a name
has been used and freed: a node that freezes just between that look and the swap of a new name would bring back a table that was dropped meanwhile.

**Cost.** A probe every 2 s, one more read for each add, the parameters `attempt` and `replaces`, and a key in `abandoned_adds/` for each abandoned attempt, which is never deleted.

**Attacked.** A tester reran the tests, and froze two nodes of three: both clients added the table within 20 s, and once dropped it stayed dropped when the nodes woke.
With every node frozen for 45 s, both clients fail after about 30 s and say that no node replied, where the command used to wait and succeed.
