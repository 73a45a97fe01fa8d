# 941. Sealed panes, and many queries on one stream

**No speed in this entry has been measured**, and the existing tests of streams and upgrades have not been run on it: see [940](940-following-a-key.md). Its random
queries, with hops of up to 70 panes, ran on this code through a kill and a restart.

## Long hops

A 24-hour `HOP` by the minute, over 5,000 keys, published nothing in 135 s. Each cut rewrote all the state, split it by pane, and merged five windows from 1,440 panes each.

A reducer now keeps a run for each pane between cuts, and rewrites only those that a cut adds to. The runs are still the partition's ordinary state, so checkpoints keep their format, and a
state that comes from anywhere else is split once.

| To merge a window | Runs merged (calculated) | Against |
| --- | --- | --- |
| All its panes | 1,440 | |
| Two stacks | 2 or 3 | The suffixes of `count(DISTINCT)` take memory that is quadratic in the panes, and turning the stack over is one long stall. |
| **Aligned blocks of 8, 64, 512 and 4,096 sealed panes** | about 25 | A block that does not halve its parts is not kept, so keys that never repeat gain nothing. |

An open window also keeps its sealed part merged, so it costs two or three runs a cut. A full checkpoint still rewrites every pane, within the existing budget of writes.

## Many queries

500 queries stalled at 2,000 records a second. In a trace of the release, 84% of etcd's requests were reads of a manifest, and 8% writes of the rollback mark.

| Was done by each query | Is now |
| --- | --- |
| Reading the manifest for each chunk, once behind | shared on a node for half a second |
| Marking for each window | shared by all who wait when a mark begins |
| Decoding each change of each partition's head | done once on a node |
| Going through its pending decisions at each chunk | done only when it may take some |
| Cutting each `--every` | done every 5 s if it has no follower, and still at once when a window closes |

The last is the likeliest to disturb a test that waits for a checkpoint, a pin or a trim with no follower.

## What remains

- Measure both cases, before and after, with an optimised build.
- Reducers still compute open windows at every cut that there is, and every follower gets them. Skipping them needs a flag in the commit, and a way for a client to ask.
- Each query still has its own frontier, its own pass over each chunk, and two writes to etcd for each cut.
