# 142. Jobs that all come through one URL

## The problem

A job is planned, coordinated, opened and first reduced at the node that took its submit. In a rush on 128 nodes through one URL,
that node used 23 times the mean CPU.

## Options

| Option | Verdict |
| --- | --- |
| Clients submit to a random member | It needs a round trip to learn the members, and does nothing for the page, PostgreSQL's port or `curl`. Not built. |
| Plan at the entry, and hand the job over | Planning stays on one node, and a handover puts two more writes before the first estimate. Not built. |
| **Pass the submit on, and relay its updates over the same call** | Chosen. It adds one hop, and no request to etcd. |

A node keeps its share of 32 jobs, and at least two. Past that, it takes the members in turn. Choosing by load would need the
vitals of nodes that it does not otherwise hear. The id is fixed first, so after a failure or 1.5 s of silence the entry plans the
job itself, and the compare-and-swap of the plan picks one.

## Results

`make bench NAME=overheads`: 80 queries at once with `until_error`, through one of 24 one-thread nodes, over 30 million rows. The
builds were lightly optimised, the later one also had a new estimator, and the machine was shared. Old and new took turns.

| | Before | After |
| --- | --- | --- |
| The busiest node's CPU, over the mean | 6.6, 6.7, 7.9 | 1.6, 1.5, 1.8 |
| Until the last had stopped, s | 9.9, 10.4, 7.5 | 3.9, 3.5, 3.0 |
| Packets a job | 240, 355, 236 | 234, 321, 241 |

The entry still encodes every answer for its clients. Programs, and jobs with an output or a name, are not passed on.
