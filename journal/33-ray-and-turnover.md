# Ray, and nodes that come and go

## A node must not be Ray's child

**The problem.** Running jobs must not depend on Ray's head. But a raylet exits once it has not reached the head for a
minute, and its workers go with it. A node that an actor had started as its child would turn the loss of one machine into
the loss of all, a minute later. A test that looks just after killing the head would not see it.

| Option | Why not |
| --- | --- |
| The node is the child of an actor, and `max_restarts` restarts it | As above. Also, no actor is restarted while the head is away. |
| Ask for a fault-tolerant head, and a long timeout | That is a setting of a cluster that is not ours. On Kubernetes, where a pod ends with its raylet, there is no other way. |
| **The actor only reserves and delivers; the node runs in its own session, under a shell loop** | Chosen. Ray does not clean up after it, so `cluster down` must, with or without Ray. |

These were argued, not built. The test kills the head, waits until every raylet has exited, and then kills a node too.

**What follows the machines** is a process where `cluster up` ran, not a detached actor. An actor would have to be given
the secrets in its constructor, and the head stores those. The cost is that new machines wait for that one process.

**Which ends are obeyed.** A head that wakes from a freeze takes every machine for dead. Draining those would make jobs
depend on it after all, so only the reasons that mean *on purpose* count.

**What failed.** `cluster down` without Ray at first returned once no node answered. A node that is exiting does not
answer, and nor does a slow one. It now waits for the port, and for the node's lock if that is on the same machine.

## Draining is a failure with notice

**The problem.** Moving a reducer's live state to its next home would be a second way to do what recovery does, with its
own races. So a leaving node is simply not trusted, while it goes on serving its kept runs. The only new step is a
checkpoint first. Without that, the *second* node of a rolling restart would need runs that left with the first.

The longest wait for a refresh in the simulator, with 8 nodes and a period of 1 s, over ten seeds:

| Who leaves | Drained | Crashed |
| --- | --- | --- |
| the coordinator | 1.3 s | 4.8 s |
| a home | 1.3 s | 1.7 s |
| a mapper | 1.3 s | 1.3 s |
| half of the nodes | 1.3 s | 7.0 s |

The crashes are from before a dead process was noticed by its closed port. The simulator first showed 4 s for a drained
coordinator. That was its own fault: it did not close the sockets of a process that exits.

On real processes (`make bench-leaving`: 4 nodes, 60 million rows, a sum by customer, and the coordinator struck), the
machine's load was 90 to 190 on 32 cores, and that swamps the gaps. Two runs each, and two more after the change below:

| The node | Longest gap, s | Recoveries told | Chunks mapped again |
| --- | --- | --- | --- |
| is left alone | 5.7, 3.5; 3.8, 15.9 | 0, 0; 0, 0 | 0, 0; 0, 0 |
| drains | 7.6, 5.3; 8.6, 5.7 | 1, 0; 0, 1 | 8, 0; 0, 1 |
| dies | 4.7, 9.9; 20.1, 4.4 | 2, 3; 3, 2 | 0, 19; 8, 0 |
| freezes | 4.9, 9.1; 9.1, 4.1 | 1, 1; 1, 1 | 0, 3; 0, 0 |

We guessed that the drain's one recovery came from leaving after 5 s, before the rebuild was done, and made that 20 s. It
happened again, so the cause is not known: an overloaded node may also have been moved for being slow. With small state the
tests see none. This needs measuring on a quiet machine. With large state a refresh does wait while the checkpoint is read.

## Joining deals everything again

An idle node used to get work only by racing a straggler, which one node alone never wins. Splitting one shift for the
newcomer would waste less, but the job ends with its slowest shift, so that must be repeated many times, and it leaves maps
at very different speeds. Dealing all shifts again gives what a new job would have had. It wastes what was mapped and not
committed, so it is done only when the sum says that 2 s are gained. In the simulator, two nodes that join six after 20 s
shorten a job from 118 s to 98 s, and a blocking one from 121 s to 106 s.

## One build to a cluster

A version of the wire is not enough: a new release of the Parquet reader, or of the compiler, can change a chunk's bytes
and no message. Nobody would remember to raise a number for that, so the build is a digest of the sources and the lock
file. The price is that there is no rolling upgrade, and that a running continuous query does not survive one. Two builds
side by side, each with its own jobs, would be possible for batch jobs, but they would fight over each stream's sequencers.
