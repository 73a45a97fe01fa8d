# 440. One planner

**The problem.** A batch query went to one of two planners. Each pinned its tables, listed its broadcasts, checked that nodes agree, worked out its caveats and
wrote its own `EXPLAIN`. The order of the rewrites before them was written twice, for the submit and for the load. Three looks at the data still ended by the clock.

| Option | Verdict |
| --- | --- |
| Send every query through the walk that cuts stages, and run it on the stages' executor | Not built. The main job would lose its census, its sparse pages and its refreshes of changed keys, which only the plain mapper has. |
| Also give both cases one rule for what is small | Not built. Without stages only the blocks that survive pruning count, and with them the whole table. Either choice moves many queries, and so the order of their rows. |
| **One physical plan, whose list of stages may be empty** | Chosen. |

`layout::query::physical_plan` lays out every batch query. Its final step `Reduce` takes the aggregate's state from the maps or from a stage. `stored::plan`, `forms::restore`,
`program::load` and `explain::describe` each exist once. Whether a query has stages is one of the stored `Choices`, since it needs a look at the data. The look for long lists, which
a query with stages took twice, is taken once.

**What is still two.** The mappers, the rule for a small table, and the number of reducers, which follows the forecast of the state without stages and the threads with them.
A plan within keys has its own short path.

**The check.** 700 random queries of seven grammars had the same `EXPLAIN` from the old and the new build, but for the wording of the scan.

**The cost.** 700 `EXPLAIN`s of a total took 2.72 CPU-seconds before and 2.76 after, with the builds taking turns to go first. With the new one always second, it took 4 to 7% more, on three simple
queries. The machine was overloaded, and only the new build was incremental. A profile puts 0.8 points in our own crate, which now copies the operators into a physical plan.

## No limit of processor time

The forecast, the look of a plan within keys and a continuous query's trial load now have [the limit of work](363-limiting-the-planner-by-work.md). A forecast that has used half of it goes on from the blocks
that it has. Its mapper still tests packed columns, so its count can vary with the cache. Making it decode them would slow the main job's planning, and a forecast never shows in an exact answer.

The clock still refuses a query that takes 10 s to plan, and races a planner that waits for an object store.

## A window over estimated groups

Stages used to cost such a query its intervals, so it stayed on the coordinator up to 4 million groups, and [could run out of memory](bugs/sql-window-over-groups-or-a-second-table-is-held-whole.md).

| Option | Verdict |
| --- | --- |
| Stream the coordinator's operators | Not built. It would still hold every group, with its intervals. |
| Let reducers drop the groups that rank too low | Not built. It mends only filters on ranks. |
| **Stages for the exact answer, and the coordinator for estimates** | Chosen. Sorted percentiles already had such a side path. |

An estimate that would take over an eighth of a node is withheld, which a plan could not decide, since it must not depend on the cluster. The side path needs maps that aggregate. So a query that must first shuffle a join
gets only the result so far, from 64 MiB of groups on, where it used to from 4 million groups.
