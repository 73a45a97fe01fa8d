# 89. A warm query needs no store

**The problem.** With the store away, a query whose blocks were all cached took as long as the outage: a median of 44 s in
[one of 60 s](88-one-gate.md). We listed what such a query asked of the store.

| Request | Now |
| --- | --- |
| Its result, before the commit | Up to 64 KiB is part of the commit. |
| Checkpoints, from its first cuts on | None in its first 3 s. One a minute while the store is backed up. |
| A listing of its checkpoints, to delete them | One node's periodic listing finds all jobs'. |
| A listing of its table, to find changed files | Stays. Only the exact answer waits for it. |
| The block that planning samples, if another node has it cached | Stays. Planning waits 50 ms for it, not 500, while the store is backed up. |

No node polls the store: an idle cluster sends only one node's heartbeat and its search for old checkpoints.

## Small results

A key of its own in etcd would cost two more round trips, and would need collecting. So the result follows the job state in
the same value, with a checksum. The write that ends the job is then the only one, and there is no moment at which a result
is saved but not committed. 64 KiB bounds a day's results in etcd at 2.6 GB for 40,000 jobs; `--inline-results` changes it.

All of the fault test's answers are below 64 KiB. It would then never have caught a coordinator between saving a result and
committing it, nor seen a full store refuse one. It now runs with a limit of 4 KiB, so that both paths are struck.

## Changed files

Two aims conflict: a warm cluster answers with the store down, and a file that has changed fails every later job before its
exact answer. A change just before an outage can be seen by no one during it.

| Option | Why not, or why |
| --- | --- |
| Trust a check for some seconds, or skip it in an outage | Breaks the promise. |
| Show the complete cut as an estimate | The final answer would repeat its `seq`. |
| **The exact answer waits, and says why** | It keeps the promise. Estimates go on. |

An estimate that ends its job, by `--until-error`, used to wait for the check too. The guides never promised that, and it no
longer does. That left one more wait: planning's 500 ms for its sample. Shortening it took the median in the outage from
0.65 s to 0.20 s.

## What is left

- In the outage, the slowest of 31 warm jobs that asked for an estimate waited for the store's return. We did not find out
  why. It may have been given a block that its node had not cached, or have reached its exact answer first. In two other runs
  the slowest took 1.06 s and 0.66 s.
- A reducer that spills a very large result, or writes an output, still fails its task after 45 s without the store. Its job
  survives seven such failures.
- Under the fourfold load, checkpoints still took 7% to 9% of the store's requests.
- A result of several pieces, read and written through a failing store, has no test yet. Ours passed once, and then met
  another defect, which needs no store and is older than the gate: on three nodes of 512 MiB, with one reducer and without
  `--blocking`, a query that returns 300,000 rows of an id and two MD5 digests runs out of memory. With three reducers it does not.
