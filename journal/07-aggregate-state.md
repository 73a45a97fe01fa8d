# 07. Aggregate state that merges to the same bits

## The problem

The engine retries, regroups and reorders merges freely, and a result must still have the same bits. DataFusion's
accumulators cannot give that: float sums and variances depend on order, integer sums wrap, and reading their state
consumes it. So `compute::aggregate` keeps its own state, in pages sorted by a hash of the key.

It must also be cheap. DuckDB spends about 3, 10, 22 and 75 ms of CPU on each 122,880-row block of `late_by_depot`,
`top_customers`, `customers_by_depot` and `transit_by_service`, of which about 1.5 ms is decoding.

## The choices

**Hold a chunk's batches, and aggregate at its end.** A column's range and the number of groups are then known before
any state is made. Keys of any number and type are packed into one integer; the page's hash is computed once a group;
and each state is one loop that writes in page order. The price is that one block's keys and arguments are in memory at
once. A streaming grouper was not built.

**Three stored types.** Every key, and every value that is compared, becomes a 32-bit word, a 64-bit word or bytes, in
an order-preserving way. Grouping, minima, distinct lists and percentiles share that code.

**Exact floats rather than binned ones.** A binned sum has a fixed width, but drops low bits, so a variance would still
need care. An exact sum is a short big integer: its page column took 17 bytes a group for `weight_kg`, against 16 for an
integer sum. With exact sums of squares, `nΣx² − (Σx)²` is exact too, and covariance and correlation come with it. In a
chunk, each group has a 128-bit cell for each 32 binary places that the column reaches, and nothing is carried until the
end. The binned form was not built.

**One plan for a merge.** `combine` aligns the keys once; then each column follows that plan in its own loop.

## Measurements

CPU in ms for each block, on one thread, without decoding: 128 blocks of the 600-million-row reference table, in
batches of 8,192 rows, merged eight at a time down to one page; best of three. **The machine was shared and overloaded**
(a load of 60 to 90 on 32 cores), and identical code differed by up to 10% between runs. Rows marked * are from an
earlier run of 256 blocks. A full job merges through more levels than these.

| State | Groups in a block | Page | Making it | All merges |
| --- | --- | --- | --- | --- |
| `count(*)` by depot | 500 | 12 kB | 0.48 | 0.02* |
| the same, from plain string views* | 500 | 12 kB | 2.3 | 0.02 |
| and an integer average, as in `late_by_depot`* | 500 | 24 kB | 0.66 | 0.02 |
| and a float sum | 500 | 25 kB | 1.2 | 0.03 |
| and a standard deviation | 500 | 37 kB | 2.2 | 0.03 |
| `storm_week`, with no filter* | 1,500 | 164 kB | 3.7 | 0.12 |
| `top_customers` | 49,804 | 2.2 MB | 3.7 | 2.1 |
| `customers_by_depot` | 500 | 372 kB | 2.4 | 1.2 |
| `approx_distinct` of the same* | 500 | 268 kB | 2.8 | 1.4 |
| median weight by depot* | 500 | 1.1 MB | 3.0 | 1.5 |
| first stage of `transit_by_service` | 122,880 | 5.7 MB | 9.1 | 8.5 |

| Question | Kept | Other |
| --- | --- | --- |
| Few possible keys (`count(*)` by depot) | an array: 0.48 | hashing: 0.72 |
| Slots for each row in the hash table (top, transit) | 2: 3.7, 9.1 | 4: 3.9, 9.5 |
| Ordering a chunk's groups (top, transit) | radix sort: 3.7, 9.1 | `sort_unstable`: 3.9, 11.5 |
| Aligning pages (top, transit) | the stable sort, which merges sorted stretches: 2.1, 8.5 | radix sort: 2.0, 10.2 |
| Merging distinct lists | without branches: 1.2 | scanning and copying: 2.4 |
| Pages merged at once (top, transit) | the caller's choice | 2: 3.5, 17.4; 8: 2.1, 8.5; 32: 1.9, 7.4 |

So callers should merge at least eight pages at a time.

On 20 reference blocks, counts, distinct counts and medians equalled DuckDB's, and sums and standard deviations were
within 2 × 10⁻¹⁵ of its. The worst of 500 `approx_distinct` values was 1.8% off.

## What failed, and wrong guesses

- The aim for an exact float sum was 1 to 3 ns a row. It measured about 6, and 8 more for squares. That includes joining
  the batches, routing NULLs and finding the column's range. The loop is scalar, and about 45 instructions long.
- Finding that range on 16-bit exponents was expected to vectorise. It did not, and saved nothing. Eight lanes of
  floats, with a multiplication in place of a 128-bit shift, took the standard deviation from 2.7 to 2.2.
- Splitting each float into fixed-point pieces with vector additions might halve the sum's cost. It was not tried: it
  would be a second path to keep exact.

## Limits

- A group's distinct values, or its values and counts for a percentile, lie in one row of one page: 4 or 8 bytes a
  value, and 8 more for a count. That row cannot be split among reducers or spilled in parts, and each merge copies it.
  Past 2³¹ values or 2 GiB of strings in a page, the job fails and says why.
- Observations hold sums of squares as doubles. The variance itself is exact, but an interval computed from them loses
  its digits when the mean is some 10⁸ times the spread.
