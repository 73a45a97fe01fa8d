# 77. Pacing a job by its answers

## The problem

With a kept sample, the first usable answer on 600 million rows held 17 to 56 million rows, for ideals of 2 to 10 million
([performance](../docs/performance.md)). The estimator was not at fault. Nodes mapped far ahead while an answer was being
made, and the next cut took all that they offered. They also sent a parcel at every level, so in a rush each query paid
for up to eight estimates, most of which could not be usable. [The horizon](35-the-opening.md) existed only on clusters
of over 32 nodes, and moved after two seconds without an answer, so a slow cluster made every job wider.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
| --- | --- |
| Keep mapping, and only limit each cut to the next level | The figure improves, but a rush still spends its processors on chunks that no answer waits for. |
| Stop at each level until it is answered | Eight round trips and eight estimates for each query. |
| Jump to the level that the last answer forecasts, and stop there | A lone job is exact in 0.13 s, so three idle round trips would show. |
| **The same, with the chunks past the horizon as background work** | Chosen. |

An interval narrows with the square root of the rows, so each cell that is too wide says how many times more rows it
needs. The forecast is the least factor that brings 90% of the cells within tolerance, by count and by weight. A row's
grade carries the least and the greatest factor of its cells in two bytes. A cell with no interval counts as four. The
forecast has no margin: levels double, so rounding up to one is margin enough, and falling short costs only one more
estimate. A jump is at most sixteenfold, which is a guess.

Each level past the horizon is a map task of its own. So a cut takes whole tasks, a parcel never straddles the horizon,
and speculative runs work as they are. The cost is one more parcel for each node and level.

## Results

40 million rows, each file sorted by depot, with a sample of one in two, on four nodes. Millions of rows in each answer
until the engine called one usable, the same for two samples. The first that the workload's definition finds usable is bold.

| Query | Ideal | Answers |
| --- | --- | --- |
| `late_by_depot` | 6.9 | 0.6, **10.0** |
| `late_by_region_day` | 2.8 | 0.6, **5.0**, 10.0 |
| `storm_week` | 2.6 | 0.9, **6.7** |
| `top_customers` | 1.9 | 0.6, **2.5** |

Of 65 of the benchmark's varied questions on the same table, run one at a time, the engine called none usable too
soon. It was later than the definition for 13, by one level or two. I left that margin as it is: a job that goes to the
background too soon waits a whole period for its next estimate. In the simulator a lone job is exact in 1.01 times the
time that it takes with no sample. Real times were not measured here.

## What went wrong

- **A livelock, in 15 of 5,000 seeds.** When a node had no work, all map tasks were withdrawn to share them with it. The
  sample's went straight back to the nodes that hold them, and so it repeated for ever. They are no longer counted.
- **A chunk that is slow everywhere stopped all refreshes**, as when a lost block of the sample is made again. After six
  seconds without an answer, a cut now takes what was mapped ahead, and that answer moves the horizon. At the sample's end
  a large cluster has nothing ahead, so the horizon is removed if three quarters of the sample are committed. This is the
  one place where time widens a job; the answer that it stands in for would remove the horizon whatever it said.
- **A job that waited for ever, in about one seed of 5,000.** Nodes that lacked room had made cuts take whole levels ahead
  of the horizon. It then moved to the end of those, where no cut was left to make. It now passes over them.
- I expected a coordinator that turns a hundred times slower, and cannot tell, to cost under 10 s. Refreshes stay
  within that, but the usable estimate took 10.6 s, since the node is both a straggling mapper and the only reducer.
  A review found the cause: each of the straggler's levels was given a speculative run of its own, after a wait of its
  own. They now go together, and it takes 9.0 s. A deaf opening node cost 4.3 s, and costs 3.7 s now that its own failed
  calls count against it. The story has its first limits, of 10 s and 4 s, again.
- **A refresh could hold part of the lowest level**, even only its extreme rows, and showed 872 for a count of three
  million. The first cut now waits for that level. Withholding the answer instead would have removed the horizon.
