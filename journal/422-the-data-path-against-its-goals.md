# 422. The data path against its goals

One run of `peers` for each table, and one of `cost`, on four cores at a load of about 250. The build had the changes of [421](421-queries-that-we-had-not-tuned.md), with their switches compiled in, and the wider merges that were
then removed. All 2,471 answers were right. The goals were set for 150 million scans, where a job's fixed cost weighs less, so the last figures at that size are given too. They are of the build of [341](341-codes-and-tiles.md).

| CPU over the best peer's | Goal | 40 million scans | 20 million orders: now; in 341 | 150 million scans, in 341 |
| --- | --- | --- | --- | --- |
| To a usable estimate, ns a row | 15 | **21** | **27**; 27 | **25** |
| 80 queries, warm | 0.4 | **0.46** | **0.65**; 0.83 | 0.36 |
| The same on 4 GiB | 0.25 | 0.25 | **0.34**; 0.43 | 0.23 |
| The main query, cold | 0.9 | 0.79 | 0.46; 0.93 | **0.95** |
| The main query, warm | 0.25 | **0.43** | **1.28**; 0.92 | **0.34** |
| `top_customers` | 0.6 | **0.62** | | 0.58 |
| `customers_by_depot` | 0.6 | 0.60 | | **1.03** |
| `transit_by_service` | 0.6 | 0.56 | | **0.80** |
| The cache's bytes a row | 18 | 14.6 | 14.4; 14.4 | 14.8 |
| The main query after a large job, over warm | 1.2 | 0.87 | | 0.66 |
| 80 queries, over `--blocking` | 1.15 | **1.32** | **1.36**; 1.27 | **1.56** |

Four of these say less than they seem to:

- **The cold scans did not get faster.** In turn, the old build took 1.10 s and the new 1.07, and the next read on that node took twice the first. The cold orders gained a quarter, not a half.
- **The warm orders did not get slower.** They took 7.0 ns a row both times, and DuckDB was quicker. In turn, both builds took 4.3 once they had run a few times.
- Large state is a median of three, where 341 had the mean of two. The first try still pays for fresh memory, with up to 2.5 times the CPU. In turn, `transit_by_service` gained nothing clear.
- Tables this small fit in the cache of a node of 4 GiB.

## Each miss

| Miss | The profile | Two attempts | What is left to the roofline |
| --- | --- | --- | --- |
| To a usable estimate | On the orders, before 421: mapping 28%, planning about 17%, estimates 5%, the embedded metadata 28%, the other network threads 14% | Moments and NULLs ([150](150-the-cost-of-a-usable-estimate.md)); vectors and 16-bit codes ([230](230-what-early-answers-add.md), 341). In turn with 421, it went from 27 to 21 on the scans, and from 23 to 27 on the orders: noise. | Mapping is about 7 ns of the 25. The rest is about 17 ms for a job, spread over a million rows, so free kernels would still miss 15. |
| 80 queries, warm or on 4 GiB | On the orders: unpacking and filters 17%, expressions 6%, grouping and sums 20%, retiring 7%, merges 6%, the metadata 10%, the other network threads 11%. No function has 5%. | 16-bit codes gained a fifth, and 421 another fifth. | A fused prototype took 3 ns for each row scanned. We take 7, of which mapping is 4. |
| The main query, warm | On the scans: unpacking 22%, the filter 6%, the comparison 11%, grouping 8%, the sample 5%. Two fifths lie outside mapping. | Retiring in one pass and wide vectors (230); codes and a vector comparison (341). Prefetching failed in both. | 2.9 to 3.8 ns a row, against 2.3. Unpacking reads about 12 GB a second, a core's share of the memory. 0.25 of DuckDB here would be 2.2. |
| `top_customers` | Finding a chunk's groups 20%, the rest of mapping 16%, merges 39%, the rest of its estimates 15% | Ranks in a bitmap ([231](231-ranks-in-place-of-sorting.md)); a lasting table, which was slower ([332](332-large-state-a-third-time.md)); and skipping small groups (421) | 23 ns a row, against 13. A group is merged three times: in its parcel, as that is sent, and by its reducer. |
| Over `--blocking` | On the scans, before 421: estimates 8%, retiring 6%, and the sample's moments and the cuts' writes | Retiring in one pass (230); [sparse pages](330-sparse-pages.md) and [refreshes from changes](331-refreshing-from-changes.md) | The floor is 1.07 at a sample of 1/28, with no refresh. Every gain in the shared kernels raises the ratio. |

**The next gain is in what a job costs, not a row.** On the way to a usable estimate, creating the embedded metadata's files alone was 13%. Reusing those files was considered and left:
a frozen process could then stamp another version's file as durable. With etcd that cost is elsewhere. A job is also still compiled again on the node that has just planned it, for about 4%.

## What was not built as first planned

- A filter unpacks only the rows that pass, tile by tile, but the operators after it take a whole chunk.
- Large state is still sorted runs, with no table that lasts across chunks: see 332.
