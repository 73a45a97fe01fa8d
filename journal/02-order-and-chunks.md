# The order of a scan, and what a chunk is

**The problem.** What is in an early answer must not depend on what is in the blocks. The design's study shows two ways
to get that wrong: machines that hold different days (6% of intervals held), and files placed by hash, which still
leaves each machine a lumpy sample (81% held at a quarter read).

**What we chose.**

1. *When* a block is read is its rank in a seeded order made by halving the table again and again, with a fresh coin at
   each split. Every prefix is then a stratified sample. Both directions cost `O(log n)`, so the plan is a seed.
2. *Where* it is read is independent of that, and of the seed: each run of `maps` neighbouring blocks is dealt one to a
   map. So placement is by **block, not by file**, which departs from the design. Every map is a thin slice of the whole
   table, a slow machine delays no particular day, and a block has the same map in every job. The price is that every
   node reads every file's footer.
3. **A chunk is one block.** The design allows lists of blocks, to keep per-chunk costs down. But labels are ranges and
   cuts are counts, so the protocol pays nothing for a chunk, and a chunk of a few milliseconds is also the scheduler's
   quantum: a new query starts within one.
4. A parcel closes over the chunks that have *started*, and leaves when they have all finished. Closing over those that
   have finished would favour blocks that are quick to read, such as those in which no row passes the filter.

**A wrong guess.** I assumed that choosing at random which half of an odd stretch gets the extra block would make all
blocks equally likely to be in a prefix. The first test said otherwise: with 101 blocks and 10 picks, over 20,000 seeds,
blocks were drawn between 1,544 and 2,234 times where 1,980 was due. Members of short stretches are favoured, and the
positions at which stretches tend to be short are fixed. Rotating the whole range by a seeded amount makes the chances
exactly equal, at the price of one stretch that wraps around the end of the log.
