# A node that wakes runs Python's hedged `drop_table` or `cancel`, on the table or query that has the name by then

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the tester of the operator's tools, and that of clients and connectors
- **Tests:** `tests/faults/test_late_requests.py`

**How it showed.** With its first node frozen, a client dropped `rates` and added it again. The node woke, and the new table was gone.
So a new query of a cancelled one's name was stopped, a dropped stream came back, and a batch that had been hedged was stored
again, in a new stream of the same name.

**Cause.** These requests were hedged as if they were idempotent, but they name only a name. Python also left the loser's connection
open. The command closed it, and still dropped the new table in 4 tries of 12.

**Fix.** Both clients send such a request to one node at a time, and only to one that has just responded. A cancel by id is still hedged.
So is a batch, which now carries its stream's id. Python also hangs up on the losers, though that alone did not pass the test.

**Cost.** One more request, and the header `Firstlight-Stream`. If the node freezes just then, the call waits for it, and after 120 s fails with its outcome unknown.
Python now gives up on these after 3 s, and not 30, if no node accepts a connection.

**Attacked.** A tester dropped a table and added it again, 40 times, through a proxy that gave 504 for a frozen node and hung up on it.
With a frozen first node, they also drained and restarted another node, and had named submits refused.
No late copy took effect.
By reading, `drain` is still hedged by name, and Python's `drop_table` and `create_stream` now give up on an unreachable cluster after 3 s, not 30 s.
