# Tying the shared store to its etcd

## The problem

A job's id is a digest of its user and idempotency key, and the store's keys held nothing else. So two clusters on one `--store`
returned each other's results, and after etcd was restored a new plan folded in an old plan's checkpoint (1,639,471 for
1,639,458). The new test also showed each cluster's collector deleting the other's indexes, which it took to be unpinned.

## Keys

Everything is now below `cluster-ID/`, and checkpoints, results and windows also carry the plan's random nonce. The nonce
comes after the job's id, so a collector still deletes all of a job by one prefix, without its plan.

## Noticing a restore

Nonces protect batch jobs, but not streams. A restored manifest names files that were merged away and offsets that were
trimmed, and a restored ledger would publish windows again. There is no right answer to give, so the cluster must refuse.

| Evidence | Verdict |
| --- | --- |
| etcd's own cluster id | A restore with the same names and addresses may keep it, and a copied data folder does. |
| etcd's revision going back | Free and immediate, so it is used. But only a running node remembers it, and a restored etcd soon passes its old revision. |
| A mark in the store for every commit | Exact, but doubles the store's part in every commit. |
| **A count in etcd, witnessed in the store once a second** | Chosen for nodes that start. It is raised only after a check, so once it is behind it stays behind. |

The heartbeat costs the whole cluster a listing, a write and a delete in the store, and a read and a write in etcd, each second.
The count is in the witness's key, so a frozen node's late write cannot lower it. A node also beats as it stops, so that only a
backup of a stopped cluster passes. A lower revision is confirmed by a second read before a node exits, lest one stale reply kill it.

There is no switch to accept a restored etcd: its streams could not be made right. [Operations](../docs/recovery.md#if-etcd-is-lost-or-restored)
says what to do, and which cases escape. The tests use `etcdctl snapshot save` and `restore`, under stopped, killed and frozen nodes.

## Outputs inside outputs

A finished output is known by its `_SUCCESS`, which outlives the job's records. A running one is known by the intent that its
submit already stored for the collector, and that now stays until the job ends. A submit stores its own intent, reads the
others, and only then looks for `_SUCCESS`, so of two that race at least one sees the other, and a job that finishes in between is
caught by the second look. No test forces that race. Two jobs with the very same target are left as they were: the first to finish wins.
