# 801. Fewer trips to etcd, and refusing many users

## Trips

A first estimate waited for up to eight trips in a row. Three did nothing for the job.

- **A creation is sent only once, so it first read its key to find a live member.** The plan and its hint did that, and then the first job state. They now skip the read if a member has answered in the last 200 ms,
  as it has when the submit read the catalog. A member that freezes in between costs that submit one timeout of 2 s. Other creations still read first.
- **A submit waited for a count of the running jobs**, if its node's last count was over 250 ms old. On 400 nodes that is nearly every submit. It now waits only if the last count was within 512 of one user's limit.

That leaves the token, the catalog, the plan and the cut. The first job state is written beside the mapping, as before.

On four nodes, with 20 ms added to each request to etcd, the median of 40 asks was (one run each, on a busy machine):

| | `started` | First estimate | Usable | Reads for an ask |
| --- | --- | --- | --- | --- |
| `3d0ee349` | 126 ms | 196 ms | 277 ms | 18.4 |
| Now | 81 ms | 130 ms | 199 ms | 14.6 |

| Not built | Why |
| --- | --- |
| One transaction for the plan and the hint | They are written side by side already, and the embedded store has no such write. |
| Mapping beside the plan's write | A repeated submit has the same id and another plan. Workers must not start on the one that loses. |
| No write for a cut of whole levels | It needs a new proof of rule 6. The larger first round of [entry 800](800-cells.md) saves two writes without one. |
| Reading the token and the catalog beside planning | It would save two more trips. It needs a plan from watched copies that is checked afterwards, and a handler that starts before its token is confirmed. |

An ask still makes about 11 writes.

## Refusing many users

A swamped node refused only large jobs, and users who had two already. With thousands of users it refused almost nobody.

An earlier attempt admitted by forecast CPU, and refused a rush of 80 on an idle cluster. So the new rule is for a standing queue: the node is swamped, and has had openings for 5 s without a break.
It then keeps those of 16 users, and refuses the rest before any write. It counts users and not jobs, so one user cannot shut out the others.

Four nodes on five busy cores were offered 60 asks a second for 30 s, from 2,000 users. That is about four times their capacity. One run each:

| Of 1,800 asks | Usable | Gave up after 30 s | 429 | Usable: median; p90; p99, s |
| --- | --- | --- | --- | --- |
| `3d0ee349` | 919 | 696 | 185 | 20.7; 27.4; 29.8 |
| Now | 497 | 0 | 1,303 | 3.4; 15.1; 24.0 |

The old build made more estimates only because it worked on for 30 s after the last ask. **The goal of a p99 of 1 s is missed.** We infer that the tail is the backlog of the first 5 s, in which an overload cannot be told from a rush.
Those seconds are processor time, so they last longer on shared cores.
