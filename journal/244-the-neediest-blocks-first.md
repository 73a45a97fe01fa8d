# 244. The neediest blocks first

[A deeper sample](171-a-deeper-sample.md) was chosen against an alternative that had only been simulated: reading the blocks of the smallest groups first. It is now built,
as the option `neediest_first`.

The plan must fix the order, so it cannot wait for the job's own estimates. The planner counts the first key's values in the sample's lowest level. A block's need is the number of groups
within its bounds that have 0.1% of the rows, over all the rows within them. Blocks go in 16 bands by that, and keep their random order within one. No block's turn depends on its own sampled rows,
but through those totals. Over 20 samples of a sorted table the gate held.

Four questions by depot, on 40 million rows with a sample of 1/28, in one run each. They are a count; the late rate of deliveries; the revenue of pickups; and the weight of express scans.

| Layout | % read until usable: random order | neediest first | Median width at 50% and 90% read, against the sample's: random | neediest first |
| --- | --- | --- | --- | --- |
| `compacted` | 17, 96, 100, 100 | 12, 31, 100, 100 | 0.79, 0.34 | 1.00, 0.62 |
| `by_depot` | 29, 92, 100, 100 | 11, 37, 100, 100 | 0.96, 0.10 | 1.00, 0.50 |
| `in_order` | 12, 96, 100, 100 | 12, 98, 100, 100 | 0.75, 0.37 | 0.75, 0.39 |
| `bad_clocks` | 12, 100, 100, 100 | the same | 0.75, 0.38 | the same |
| `incidents` | 12, 97, 100, 100 | the same | 0.75, 0.36 | the same |

It helps two questions of four, on the two layouts that are sorted by the key, as the simulation said. The other two need more of the smallest depots' rows than the room for unseen ones allows at this size, by inference.
It costs no storage. But the median group narrows later, since most depots have under 0.1% of the rows and now come last. The planner reads a whole level, the plan lists every block, and jobs no longer
share an order, and so their decoding. The deeper sample helps on every layout, and stays the default.

In a random order, `by_depot` misses the goal of 0.9 at half. A small depot there lies in one block, so its interval is whole until that is read, and then nearly gone. The median depot is at the turn.
