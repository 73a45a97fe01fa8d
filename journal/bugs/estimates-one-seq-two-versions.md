# An estimate that is made again after a takeover can, very rarely, differ in a last digit from the one of the same `seq`

- **Status:** open
- **Class:** 5
- **Reported as:** suite 5
- **Found by:** the author of the `suite` report on `96875c7`
- **Tests:** `crates/compute/src/aggregate/tests/edges.rs::observations_do_not_depend_on_the_order_of_the_merges`

**How it showed.** Once, in [the second audit](../54-the-audit.md), before estimates were rounded to 24 bits and margins to 16.
It has not been seen since, but the test shows that its cause remains. Both versions are sound estimates of the same cut, and one
client never gets both. Exact answers and windows are not affected, since their sums are exact.

**Cause.** A successor makes the estimate of the stored cut again. Where a level's or a block's rows are in several pages,
`merge_observations` adds their floats in the order of the merges. Rounding hides the difference unless the two sums lie
on either side of one of its steps.

**Tried.** Three fixes were weighed by reading, and none was built.

- Exact sums in `merge_observations` are not enough. After a shuffle the pages themselves differ between runs, and each has
  already been rounded. Every observation would need the exact state of a sum, which changes pages and checkpoints.
- To store each estimate, or its digest, before it is shown would add a write to every refresh, and to the first.
- A successor could withhold the inherited cut's estimate. A client that had not seen it would then wait a whole cut longer, just after a fault.

**Cost.** None.

**Attacked.** A second reader only read this. The test adds three fixed numbers in two orders, so it fails every time. No run was made to provoke two versions.
