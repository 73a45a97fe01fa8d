# 96. One placement of blocks

## The problem

Blocks were dealt to maps, and maps to nodes with exact quotas ([journal 2](02-order-and-chunks.md)). So a block's node
depended on the number of maps, which `--maps` and a doubling of the cluster both changed: `--maps 6000` cost 1.2 million
GETs. And the quotas were filled in order from the nodes that a job trusted, so one missing node of 64 moved 7% of the table.

## The design

A map runs on one node, so for any number of maps to leave blocks where they are, the node must come first and the maps
second. A plan now records the members' seats and threads. From those every node derives each block's node, each node's
maps, and the deal of a node's blocks to its own maps. With one node, that is the old deal exactly.

On three nodes with 150 blocks in S3, scans with 3, 50 and 6,000 maps, run in turn after one that warmed the caches, had
fetched 68%, 47% and 32% of the table again. Each now fetches under 5% (`tests/external/test_stores.py`).

Two other designs were dropped on paper. A fixed number of maps, which `--maps` splits or merges, needs thousands of maps
on four nodes, and merging mixes nodes. Arcs of a ring work only if there are far more maps than arcs.

## Balance against movement

Each cell is the heaviest node's load over its share, and then how many nodes' shares move when one leaves (the mean of
four). Every node has 3,000 blocks, except in the first column.

| Rule | 4 nodes, 100 blocks each | 64 | 400 | 1,000 |
| --- | --- | --- | --- | --- |
| Rendezvous alone, 65,536 slots | 1.24; 1.0 | 1.05; 1.0 | 1.18; 1.0 | 1.29; 1.0 |
| A bound of 3% after every slot | 1.02; 1.7 | 1.03; 4.4 | 1.03; 65 | 1.02; 113 |
| A bound on the total only | 1.11; 1.0 | 1.03; 1.0 | 1.04; 1.4 | 1.06; 2.0 |
| A bound after each further quarter, 131,072 slots | 1.05; 1.1 | 1.03; 1.3 | 1.03; 3.5 | 1.04; 6.7 |
| **A bound after each doubling, 131,072 slots** | 1.03; 1.1 | 1.03; 1.15 | 1.03; 2.0 | 1.04; 3.1 |

I expected the bound after every slot to win, since it balances a table of any length. But a slot that overflows fills a
node that a later slot wanted, and the chains are long. When nodes draw slots instead, a full node just stops drawing.

No rule gave both an even load and only the lost node's blocks moving. An exact answer waits for the heaviest node in
every job, and a cold block is fetched once, so balance won: 1.8% of a table moves on 64 nodes, and 0.3% on 1,000.

## What it costs

- **Small tables are less even than they were.** Exact quotas gave each node its share to within a few blocks. With 25
  blocks a node the heaviest now has 16 to 28% more, and with 100, 3% more on four nodes and 12 to 15% on 64 or more. Such
  tables also move more: 2.7 shares at 100 blocks on each of 64 nodes. A filter that needs a short stretch from the middle
  of a table gets only the balance of chance.
- A plan grows by about six bytes a node. Drawing every slot takes 10 ms, once for each set of members.
- A dead node's maps move whole, so a job that is running fetches its blocks to other nodes than later jobs will.

## Lanes

A sample's lanes were placed among the nodes that a job trusted, so one suspicion could move lanes between healthy nodes,
away from where they had been preloaded. They are now placed among the members, and only a distrusted holder's lanes move.
They keep their exact quotas, since a first estimate waits for the node with the most. So where a level has more lanes than
there are nodes, a change of members still moves some lanes between nodes that stay.
