# The shared store checks its own writes and absences

## The problem

An old copy of a folder has the cluster's id and takes writes. Each writer had to remember two checks, and only a stream's table and its pages of decisions did.
Testers [lost windows, totals, results, tables and streams](bugs/store-old-copy-takes-writes.md) that way. Fourteen earlier bugs had been mended one caller at a time.

## The options

| Option | Verdict |
| --- | --- |
| Add the checks to the other callers | The next kind of object would be the next bug. |
| A durable write beside the plain one, with a token that each write of metadata demands | This was the plan. Objects are named inside job states, manifests and entries that crates without I/O build, so a token would prove only that *some* write was checked. The plain write would remain. |
| **Check every write** | Built. `Ok` is the proof, and there is nothing to forget. |

`SharedStore::commit` checks, writes, checks again, and looks for the object. The checks ask a `Witness`, which is the rollback detector. Only the second needs a fresh
read of the metadata store: the first just keeps an old copy fit to be accepted. The heartbeats and the clock's probe use a handle without a witness.
An absence is believed after the same check, and a second read.

A token remains where time passes between a write and what relies on it. `Checkpointed` is the only way to trim a log, and the trim looks for its objects again.
A saved table's parts are written by path, so their seal confirms them.

## A store that goes back by a moment

Such a copy passes the heartbeats, and becomes the real store. Its latest checkpoint and the log still cover every record, so the table's writer replays from there.
Storing the earlier manifest first was rejected: queries would see the table shrink.

One guess was wrong: that a heartbeat's marker after a checkpoint rules out every earlier copy. A copy is refused only once the record names that marker as seen, one
heartbeat later. Trims now wait for that.

## Costs

None was measured. A write to a folder reads one key of the metadata store. These reads were not shared at first, lest a slow caller hold up every write. That
[loaded etcd in a recovery](bugs/store-checks-swamp-etcd.md), so they are shared, and run in tasks of their own. A write to an object store costs what it did.
