# 790. Two attempts that did not land, and what they measured

**The problem.** After `3d0ee349`, the redesigns of the opening and of the order of work were built twice, each time with a
new pool for the tests. Neither attempt passed the whole suite: every run failed one or two of about 6,900 tests, never the
same ones. Both stayed on branches, and those branches are lost, with the 38 fixes that had been refused before them. The
figures below are from notes. **They cannot be reproduced**, and serve only to choose what to build.

| Tried | Result | Kept |
| --- | --- | --- |
| An opening with no coordinator, on cells, with two trips to etcd | On one loaded machine, the first estimate's p99 was 0.35 to 0.51 s, against 0.93 to 1.39 with cells switched off. Progress showed no coverage during an opening, and a few exact answers took 10 to 21 s. | Cells, but inside the ordinary job ([800](800-cells.md)) |
| One order of work: deadlines, ageing, floors, and a hedge at the end of every scan | The simulated exact median fell from 17.4 to 0.86 s. On processes the usable p99 **rose** from 0.69-0.88 s to 1.05-1.58, and the longest gap from 3 to 8 s. | No turns for brief jobs. Openings keep their strict priority. |
| Admission by forecast CPU | A rush of 80 on an idle cluster got 429. | Refusals only once a queue has stood for 5 s |
| Packing columns on a query's first read | Cached scans took 0.25 to 0.35 of DuckDB's CPU, but cold ones about twice DuckDB's. | Packing off the query's path |
| One pool for all tests, filled by recorded CPU | 21 minutes at a fill of 85 to 95%, with loads of 100 to 170 that broke deadlines; 25 minutes at 65%, or 33 from a cold start. | Nothing: the four lanes stay |

**The wrong guess** was that a failure in 6,900 is nearly a pass. A run takes half an hour of the whole machine, so there is
time for three, and a change of scheduling moves every deadline in the suite at once. The third attempt therefore makes
small changes inside the existing machinery, each measured alone, and leaves the runner as it was.

## The gate

- Random queries are judged in a child process (`tests/sql/fuzz/judge.py`). A query on which DuckDB dies is reported as
  `crashed`, and counts against the share that must agree. Fixed queries still run in the test's own process.
- The polls of Kafka close their clients. Tests that strike brokers need a fresh client, so none is shared.
- In the 80-analyst test, a missed refresh alone is an expected failure, which names its bug and prints the gap. A late first
  estimate or a refused submit still fails.
