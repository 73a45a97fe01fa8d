# 442. Four slow queries

**The problem.** TPC-DS Q22, Q67, Q72 and Q97 took [over 4 times DuckDB's time](360-joins-by-cost.md) at scale 5.

These figures are CPU-seconds of single runs, on two nodes and four shared cores of a machine whose load was 260 to 460. A slow run gives more early answers, which cost CPU too, so
ours are inflated more than DuckDB's. Every answer was right. **No time was measured on a quiet machine, so the goal is not shown to be met.** Here Q22 and Q97 were under 4 times, Q67 at 3.8 to 5.5, and Q72 at 4.6 to 6.2.

| Query | DuckDB | Before | Change | After it |
| --- | --- | --- | --- | --- |
| Q72 | 0.7 to 1.1 | 26.8 | A many-to-many join of small tables is taken to repeat its keys | 14.7, 15.5 |
| | | | Keys reach a large table through such a join | 4.1, 4.9 |
| Q22 | 1.6 to 2.3 | 16.8 | A large hash table for keys of several strings, since replaced by aligning their codes | 13.7, 10.4 |
| | | | Grouping sets are rolled up in a stage | 4.4, 8.0 |
| Q67 | 6.8, 8.3 | 65.7 | That table, and [its window in stages](440-one-planner.md#a-window-over-estimated-groups); not measured apart | 46.9, 45.0 |
| Q97 | 0.8, 1.3 | 1.6 | Stages from 1 million groups, where they cost no intervals. Its time fell from 4.5 s to 2.7. | 1.7, 2.1 |

**The cost.** Three more of the 99 plans changed. Q51 went from 6.4 to 5.6, Q57 from 1.5 to 2.3, and Q64 from 3.9 to 4.4.

**Rolling up.** Q22 made five sets of every row, and each of its 81 blocks had nearly all the groups. An aggregate of aggregates would have lost its intervals. But observations are sums, like the state. So maps
group by all the keys, and a stage gives each merged page each set's keys and merges it again. The gate's coverage was 94.4%. It costs one more shuffle, so a query takes stages for it only if
the index suggests many recurring groups, and two blocks then confirm that.

**Wrong guesses.**

- That Q97 stayed in one stage because two blocks misjudged its groups. They are simply under the limit of 4 million.
- That better counts of distinct values would mend Q72. A year's 365 days are in 53 weeks, which no bounds of single columns can tell.

**What is left.** Q72 still decodes all 49 million rows of inventory, and shuffles a fifth, since maps cannot wait for the few sales that they join. Its profile is flat: decompression is the largest part, at 9%.
Q67's finest groups hardly recur, so rolling up would not shrink it. It merges millions of groups with five strings each, and needs keys that stay codes from the join to the window.
