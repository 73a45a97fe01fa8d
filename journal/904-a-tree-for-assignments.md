# 904. A tree for assignments, which was not kept

**The problem.** A wide job's coordinator sends 400 messages to widen it, 400 to end it, and as many for each pause and keepalive.

**What was built,** on the branch `wide-tree`. After the opening, assignments for over 16 mappers go in about twenty groups, each through its least loaded node. Reducers, and nodes with anything unconfirmed, are told directly.
So a dead relay costs one repeat, and no verdict.

| `load 400 1 1 4 0 1`, as in [entry 903](903-turns-on-400-machines.md) | Exact: median; slowest, s | A lookup's median | Usable p99 | Messages |
| --- | --- | --- | --- | --- |
| Flat | 4.9; 14.1 | 1.21 | 0.34 | 760,000 |
| The tree | 4.9; 12.4 | 1.02 | 0.37 | 719,000 |

**Why it was left out.** In one run, that is no more than seeds differ by. It adds a way to lose messages, and has not been run under faults or on processes. Three of a node's five messages are its slice, the
acknowledgement and the offer, which only merging on the way up would remove. It is worth trying again together with that.
