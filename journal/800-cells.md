# 800. Cells

## The problem

On 400 one-core machines with 80 analysts, a usable estimate took a median of 0.41 s and a p99 of 1.65 s. Three things made a round slow, and mapping was not one of them.

- **Width.** Up to 64 lanes, each lane had a node of its own. A lane is about 3 ms of mapping, while a node costs 4 ms of compiling and several messages, and may be late.
- **Cold chunks.** Preloading fetched a node's lanes but did not decode them. Among 400 nodes, few are asked twice for the same blocks and columns. A cold chunk takes 5 to 9 ms, and a warm one 0.9 ([entry 500](500-what-saturated-nodes-cost.md)).
- **Rounds.** The first had half a million rows, and the second was sized with no margin. Each costs two writes to etcd.

## The options

| Option | Outcome |
| --- | --- |
| A separate opening with no stored job | Tried earlier, and not kept. Its gain came from its narrow cells. Bypassing the coordinator left progress with no coverage, and let polled coverage fall after a takeover. |
| **Cells within the job.** A node holds four lanes of every level, and the nearest holders of a level are the coordinator's cell. | Kept. It changes only placement, so the six rules are untouched. Bundles already did this for levels of 256 lanes or more. |
| Eight lanes for each node | Not built. By count, each of 400 nodes would preload about 400 MB, against 260 with four and 190 before. All fetch at once, from a store that has just written the sample. |
| Cells made only of reserved nodes | Not built. A rush's openings would share a fifth of the machines with all top-k reducers. Only hedges prefer those nodes. |
| Mapping ahead within the cell | Not built. A larger first round reads the same rows without a second cut. |

Four smaller rules came with it. A narrow round hedges 33 ms after half of its nodes have finished, and not 100. A job whose chunks take over 20 ms leaves its cell, since its mapping then outweighs the further nodes.
Among hundreds of nodes the first round has up to 4 million rows, and a later one takes a level more than is forecast. A narrow job's coordinator no longer pauses to batch reports.

## Measured

**None of this has been run on real machines.** Here 32 nodes shared five cores with etcd, on a machine whose load was 64 to 107, over 100 million rows with a sample of 1/4.
Asks stop at 5%. Each figure is the worse of two fresh clusters, and each cluster had three rushes. CPU is net of an idle cluster's. One of the new clusters lacked the rule for costly chunks, and both had [entry 801](801-trips-and-refusals.md).

| | `3d0ee349` | With cells |
| --- | --- | --- |
| Each node's first ask: median ms until the first estimate; until usable | 122; 223 | 60; 88 |
| 40 more asks, one at a time: the same | 97; 225 | 52; 95 |
| Their mean CPU, ms | 779 | 592 |
| A rush of 80: median until usable, s | 5.5 | 2.8 |
| Its slowest, s | 11.4 | 8.1 |
| Its mean CPU for an ask, ms | 527 | 418 |

The old build's better cluster had 79; 120 and 72; 147 in the first two rows, so the machine's noise is large. Decoding ahead cost each node 0.7 s of CPU, once. Warming and narrowing were not timed apart.

The rules for hundreds of nodes were run only in the simulator: 200 local nodes could not start on those cores. It had 400 nodes with virtual machines' costs, four heavy jobs, and no cold chunks.

| Seconds until usable: median; p99 | Seed 1 | Seed 2 |
| --- | --- | --- |
| Before | 0.15; 0.35 | 0.14; 1.60 |
| Cells and quicker hedges | 0.15; 0.87 | 0.14; 1.23 |
| And the larger rounds | 0.10; 0.43 | 0.09; 0.38 |

Each p99 is the second slowest of about 145 asks. **There, narrowing alone shows no gain**, and saving a round does. The model's questions need 4 to 128 chunks, so it cannot say whether 4 million rows is the right size.

## A wrong guess

That every submit listed the large table's 400 files, which would have explained the wait until `started`. A table of over 10 GB and 100 files in an object store is not listed. A small table that is joined to it still is.

## What stands in the way

- **The CPU for an ask is far from the 9 ms that its rows need.** A profile of a rush on four nodes was flat: no function had over 6%. Each node of a cell still compiles from the text.
- **Top-k is unchanged**, apart from having fewer copies of its groups to shuffle. It was half of the slow asks on 400 machines.
- **A round of over 150 million rows is as wide as it was**, and its late reducers cannot be hedged.
