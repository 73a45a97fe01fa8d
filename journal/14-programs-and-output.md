# Users' programs: trust them with as little as possible

**The problem.** The engine merges in whatever order parcels arrive, and maps lost chunks again. Both are safe only for
code that keeps the laws of `Program`, and a user's need not. Hadoop's reducers also want sorted keys, while pages are
in the order of a hash, with all of one hash in memory at once.

**State is a multiset of pairs, and no user's code merges it.** The combiner runs once, on each chunk. After that, equal
pairs collapse into one row with a count. The key picks the partition, and the whole line picks the hash within it, so
a hot key is spread over many pages. Each reduce is an external sort. The other options were not built:

| Option | Why not |
| --- | --- |
| Run the combiner at every merge | A combiner that averages, or adds floats, would make the result depend on timing. And each window of a merge would start a process. |
| A key's first bytes as its hash | Keys that share a prefix, such as URLs, would share one page and one partition. |
| Sort in a second stage | It moves every pair twice, and a hot key still has one hash. |

The price is a sort of the whole partition for each early answer. A test gives one key 3 million values, 350 MB of
them, on a node with a budget of 128 MiB.

Word count in awk, over 51 MB with 200,000 words in Zipf's frequencies, on three nodes of two threads. One run each, on a
machine so shared (load 190 on 32 cores) that only CPU time is worth reading:

| | Rows shuffled | CPU, nodes | CPU, programs |
| --- | --- | --- | --- |
| Blocking, no combiner (10 million pairs) | 2.3 million | 3.3 s | 5.4 s |
| Blocking, with a combiner | 2.7 million | 4.8 s | 7.7 s |
| Pipelined, no combiner | 1.0 million | 3.4 s | 5.9 s |

So here a combiner costs more than it saves: `w 1` collapses across chunks, and `w 2` and `w 3` do not. It pays when values differ.

**One digest for the whole cut.** A digest for each chunk would grow the ledger with the table. One for each map could not
be compared with a rerun, which covers whatever a checkpoint and the kept runs did not. Instead the cut stores one sum,
every piece of state carries the sum for its chunks, and a reducer compares the two before it evaluates. That also
covers a slice left by an attempt that lost a race. It cannot say which chunk differed. Counters are left out, since
programs count such things as time.

**A warden for each process.** A node that is killed runs no code, and `PR_SET_PDEATHSIG` reaches only the child, and
needs `unsafe`. So each group is led by a shell that waits on a pipe from the node, and kills the group when it closes.

**Python stays up.** Starting it and importing the worker took 0.14 s of CPU. For a mapper and a combiner on each of 128
blocks, that would be 35 s. The programs of a whole two-step job took 31 s.

**Output is one rename.** Renaming each part into place would show half an output, and let a zombie replace a part. Instead
a coordinator links the parts that it chose into a folder named for its epoch, and the ledger's ending picks the epoch.

**Wrong guesses.**

- Programs first ran on the queries' threads, giving way to urgent work. A hung mapper would still have stopped the
  refreshes of every settled query. They now have threads of their own.
- A stage took turns with chunks, 10 ms at a time. A Python chunk takes many times that, so a program's stages now go
  first. Over 190 MB, a chain's first answer came after 4.6 s instead of 12.6 s (one run each, as shared as above). We had
  blamed the turns for a 32 MB job that gave only one early answer, but it still does: its stages take about as long as its mapping.
