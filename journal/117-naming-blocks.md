# 117. Naming blocks

## The problem

A block was known by its position in one version of its table. The cache of columns held that version in its key, so 2,000
new rows beside 8 million made every lookup miss. Placement added one offset to the position. That survived files which
came and went at either end, but a new file in the middle moved up to half the table to other nodes. A table that is
partitioned by depot gains all its files in the middle, and so does a stream's table, in each partition but the last.

## Caches

A cached column's key is now a digest of its file's full path, size and fingerprint, of the block's range, and of the
column's name, type and reading options. A sample's masks add the sample's design. Footers and fetched bytes were keyed by
the file already. `tests/sql/test_named_blocks.py` counts the misses on three nodes after each kind of change, and checks
that two tables or samples over the same files never share a value that differs.

## Placement

| Option | Moves when a file comes | In the plan | Counting each map's chunks | Small tables |
| --- | --- | --- | --- | --- |
| One offset, as before | up to half the table | 1 number | by ranges | balanced |
| A hash of the block's name | nothing | nothing, but the protocol needs the table | a pass over all files | by chance: 1.24 times the share ([journal 96](96-one-placement.md)) |
| A hashed base for each index part | the rest of that part | a number for each part | parts times maps | by chance |
| **Numbers that versions inherit** | nothing | a pair for each run | by runs | balanced |

These were weighed on paper. With inherited numbers, a file's identity finds its number in the previous version. New blocks
continue the run before them, so an ordinary log is one run for ever.

My first rule always continued the run. With 500 folders that each start with one block, folder `d` then has the numbers `d`
to `d + k`, and 20,000 blocks share 540 slots. So new blocks that would run into their successor's numbers start at a hashed
slot instead. That table then has about 1,000 runs and over 17,000 distinct numbers. Past 2,048 runs the shortest are given
up, and those blocks move once.

A stream's table has no previous version at hand. Its blocks are counted within their log partition, which grows only at its
end, and which a merge of indexes does not reorder.

## What is left

- A table that is added with other options, or dropped and added, is numbered afresh.
- A block of a sample takes its lane from its position in its level. Dropping or merging a segment shifts the later ones,
  and a level that grows past a power of two gets more lanes.
