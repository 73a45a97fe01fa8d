# 903. Turns, and top-k's cells, after the run on 400 machines

## The problem

Entry 832 found [admission by work](810-admitting-by-work.md) worse than the four turns that it replaced. The jobs' events show why.

- **Heavy jobs kept the scans out.** Having mapped everything, they had no work left by the forecast, ranked first, and filled the backlog. Most of a rush's scans stayed queued until the same moment, 10.7 s on, and then began together.
- **Four heavy jobs ran at once,** with gaps of up to 33 s. With `3d0ee349`, scans had kept most of them queued. They ended one after another, in 33 to 57 s against 58 to 67, and no gap passed 9 s.
- **A scan seemed to cost 10 to 25 ms,** so dozens began at once, and newcomers paused scans that were at 98%.

## The changes

| Change | Why this number |
| --- | --- |
| Jobs that shuffle large state to over an eighth of a large cluster have two turns of their own, and take none of the backlog. | One alone leaves the machines 36 to 69% idle. |
| A job that sends is not stalled. This alone applies to small clusters too. | A long shuffle would otherwise give its turn to a third job. |
| On a large cluster, a job counts 0.25 ms for each node. | That is eight scans at once on 400 nodes. Half as much did about as well. |

## Measured

Only in the simulator: `load 400 1 SEED 4 0 1`, with the slowest nodes at three times the fastest's time. Two figures are seeds 1 and 2. Rows after the first have [entry 901](901-hedges-that-fetch.md), and all but the last of those have
[the tree](904-a-tree-for-assignments.md). A wait that had not ended counts up to the end of the run.

| | Exact: median, s | Slowest | Usable p99 | Longest gap: light | Heavy | Idle while a light job is queued |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 12.7; 14.1 | 30; 30 | 0.42; 0.41 | 17.4; 18.7 | 7.3; 6.5 | 2%; 1% |
| The old turns | 9.3; 10.2 | 27; 30 | 0.35; 0.39 | 7.9; 19.9 | 5.7; 18.2 | 3%; 3% |
| These turns | 4.9; 5.5 | 12.4; 16.8 | 0.37; 0.35 | 4.8; 4.9 | 5.9; 6.6 | **40%; 47%** |
| With 0.125 ms a node | 4.9 | 11.5 | 0.37 | 5.3 | 6.1 | 30% |
| These turns, with no tree, as kept | 4.9 | 14.1 | 0.34 | 4.6 | 6.5 | 36% |

**Heavy jobs pay.** None ended in any run. Their last answers added up to 41% and 38% of one job, against 62% and 45% before. The model does not show the real gaps of 30 s, so it cannot show that two turns mend them.
The goals of a median of 1 s and of 10% idle are both missed: a scan holds its turn for its coordinator's messages and its slowest node, and not for its rows.

## Top-k

Cells made top-k later to be usable: medians of 1.0 to 1.3 s, against 0.5 to 1.0. In two profiles, each of four nodes mapped 1.5 million rows and sent them, in 0.5 to 0.9 s.
A job with eight reducers or more now gives each lane a node, in levels of up to 64 lanes, much as `3d0ee349` did. **That is not measured:** the model has no top-k.

## What remains

All this passes clippy, but **no Rust test and no fault test has been run on it.**

1. Run the tests of `protocol` and `sim`, then `test_deadlines.py`, `test_scheduling.py`, `test_crowd.py` and `test_large_cluster.py`.
2. `a_wide_heavy_job_is_refreshed_in_time_under_overload` expects a late refresh. If two turns have mended that, it fails: close its bug.
3. Play the days again on 400 machines.
4. A lone exact answer of 1.1 s spends about 0.3 s lingering before it widens, and 0.4 s while one node takes in 400 slices. Merging on the way up is the remedy for the second.
