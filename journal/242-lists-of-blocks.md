# 242. The blocks that an id is in

An exact lookup of one customer took 5 to 20 s on 400 machines, since every block's bounds admit every customer.

| Option | Why it was or was not taken |
| --- | --- |
| A Bloom filter for each block, tested by mappers | A lookup reads all of them, which is 2 to 8% of the table's bytes, and still involves every node. |
| An exact list for each value | A block's number costs more bits as the table grows, and text ids must be stored too. |
| **A list for each slot of a hash, sorted by slot** | Taken. It costs what a Bloom filter does, and a lookup reads one page of a file. |

Only the planner reads the lists, and stores the blocks in the plan. So a lookup is a small job on a few nodes, and nothing else in the engine knows of lists.
They ride in the shuffle of the id's build. A merge reads the key's column again, and does not copy them, since the slots' width follows the table's size.

A wrong list would give a wrong answer, so each page has a checksum, which a header holds, whose own is in the segment's index. Any failure rules nothing out.

## Size

By calculation, a pair of id and block takes 2.5 bits, and one more for each halving of the blocks that are named by chance. The build takes ten of those if the budget allows.

| Table of 15 bytes a row | Pairs | Blocks named by chance |
| --- | --- | --- |
| 100 million rows | one a row | 1 in 1,000 |
| 2 trillion rows | one in three rows | 1 in 64 |
| 2 trillion rows | one a row | no list: 2.4% of the bytes is under three bits a pair |

So at the largest size an id whose rows never share a block has only its bounds. Coding rising ids in order would shrink their lists, and is not built.

## Results

25 random ids each, in 40 million `compacted` rows, with every answer checked: the median customer needed 1.8% of the blocks, and the largest of them 36%.
In 100 million rows it was 0.7%.
The median shipment needed 0.9%, which is three blocks. Nothing was measured in an object store, where a lookup costs three requests, one after another.

The sample of rows had to be turned off for a lookup. Its blocks each span many of the table's, so it would have doubled what is read, and an id that is in few blocks has few sampled rows.
