# An estimate that is made again after a takeover can, very rarely, differ in a last digit from the one of the same `seq`

- **Status:** open
- **Class:** 5
- **Reported as:** suite 5
- **Found by:** the author of the `suite` report on `96875c7`
- **Tests:** `crates/compute/src/aggregate/tests/edges.rs::observations_do_not_depend_on_the_order_of_the_merges`

**How it showed.** Once, in [the second audit](../54-the-audit.md), before estimates were rounded to 24 bits and margins to 16.
It was seen once more, in a chaos run with samples, as a revenue of 5471683.00 and then 5471683.50. The test shows that its cause remains. Both versions are sound estimates of the same cut, and one
client never gets both. Exact answers and windows are not affected, since their sums are exact.

**Cause.** A successor makes the estimate of the stored cut again. Where a level's or a block's rows are in several pages,
`observation_merge::merge` adds their floats in the order of the merges. Rounding hides the difference unless the two sums lie
on either side of one of its steps.

**Made rarer.** We had taken a sum for a random point between two steps. But a sum of cents that is scaled by a power of two is not: with a step of
0.5, one in 50 ends in .25 or .75, exactly half-way, and any noise then decides. `round_to_bits` now splits a step at an irrational point, so by
calculation about one cell in 2^25 is at risk. `the_last_bits_of_a_sum_of_cents_do_not_show` tests that.

**Tried.** Three fixes were weighed by reading, and none was built.

- Exact sums in `observation_merge::merge` are not enough. After a shuffle the pages themselves differ between runs, and each has
  already been rounded. Every observation would need the exact state of a sum, which changes pages and checkpoints.
- To store each estimate, or its digest, before it is shown would add a write to every refresh, and to the first.
- A successor could withhold the inherited cut's estimate. A client that had not seen it would then wait a whole cut longer, just after a fault.

**Cost.** None.

**Attacked.** A second reader only read this. The test adds three fixed numbers in two orders, so it fails every time. No run was made to provoke two versions.
