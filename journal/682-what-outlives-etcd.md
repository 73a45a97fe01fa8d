# What outlives etcd

## The problem

Only etcd had [saved tables' names](bugs/saved-names-are-lost-with-etcd.md) and [revocations](bugs/security-revocation-is-lost-with-etcd.md). And a node that saw no cluster
[always founded one](bugs/cluster-mistyped-store-founds-another.md).

## Saved views and tables

| Option | Verdict |
| --- | --- |
| A note of the name beside each table | A rename or a transaction changes several notes, and not at once. |
| Write the store first, and etcd after | A change that failed could come back, and `DROP` would wait for the store. |
| **A numbered copy of all names, after the commit and before the report** | Built. A change that is made while the store is away is copied later, within seconds of its return. |

The successor copies the files, and never moves them. Two machines may each call their etcd `127.0.0.1` and share a bucket, and a wrong guess must not harm the other.
Even a copy [showed one cluster's tables to the other's users](bugs/saved-inheritance-takes-the-wrong-tables.md), so the first token must match too.
If the operator moved the files instead, the collector would delete them after an hour without a name. Reading them in place would tie the cluster to the old folder for good.

## Revocations

They are looked for in every cluster's folder, and not only a predecessor's: that needs no step by the operator, and a token that any cluster has revoked is best not trusted.

## A mistyped store

Refusing every second cluster on an etcd would refuse ordinary use. The first token says which cluster a node was meant for. A store that has held a cluster is let
through, so a recovery is never refused. A cluster is known in this way once a node of this release has started in it.
