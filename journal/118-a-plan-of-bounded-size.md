# 118. A plan of bounded size

## The problem

A plan listed every stretch of needed blocks. If each file is sorted by depot, `WHERE depot = 'D007'` needs one stretch of
each. At 250,000 files that is 2.7 MB, which etcd refuses.

## Options

| Option | For | Against |
| --- | --- | --- |
| Put large plans in the shared store | exact | every node of the job reads megabytes before its first chunk, and a warm query needs the store |
| A compressed bitmap | exact, and about a quarter of the size | still grows with the table: 2 MB for 16 million blocks at worst |
| Store the filter, and let each node derive the list | tiny | every node prunes every block before its first chunk, and the protocol needs SQL |
| **Fill the shortest gaps, and let mappers prune** | bounded, and the protocol is unchanged | chunks that read nothing |

A plan now has at most 2,048 stretches of the table and 256 of each level of its sample. A flag in the plan tells mappers to
test a block's statistics before they read or fetch it, so other queries pay nothing. A build of a sample takes at most
16,384 stretches, and the next build takes the rest.

## What it costs

- A block in a filled gap is a chunk with no rows. It counts in coverage, and a receipt lists it as read, which is true of
  the answer: none of its rows could have matched.
- Without a sample, such chunks are zeros among the sampled blocks, so intervals are wider for the same number of chunks.
- A lost file in a filled gap fails the query, although the query would not have read it.
