# 241. Samples of ids, beside the sample of rows

Half of the everyday statements that lacked intervals count customers or shipments. [`--sample-by`](83-sampling-by-a-column.md) could estimate those, but
nobody gives it, it names one id, and it doubles the cost of every other query's exact answer.

## Choices

| Question | Options | Chosen |
| --- | --- | --- |
| How a job knows its sample | Pin all of a table's samples, and a choice among them; pin one | One. The planner gets each sample as another version of the table, and stores the pin of the version that it chose. Plans, workers, receipts and garbage collection are unchanged, and no worker loads a sample that it does not read. |
| How they are built | More levels in the main build's pass; a job for each | A job for each, with the record, segments and merges of the main sample. That reads the table three times. One pass would not, but the main sample would then wait for two more, and for a survey. It was not built. |
| When ids are found | In `table add`; afterwards | By the first member, once the main sample serves. `table wait` waits for it all, or a benchmark would start beside two builds. |
| Which columns | The most distinct values; names | Both. A time in seconds and an amount in cents have as many values as an id. |
| Files that a sample lacks | Do without the sample, as before; read them first | Read them first. A reducer tells whole keys by their ranks, wherever their rows came from, so a query that counts keys needed no change. A growing table would otherwise seldom have had estimates. |

## Self-joins and windows

In stages, one side of a self-join is read whole before the first estimate, and nothing bounds a key's matches.

| Option | Why it was or was not taken |
| --- | --- |
| Rewrite as aggregates by the key | Only for expressions that separate, which `date_diff` of two sides does not. |
| Carry random groups through stages | The constant side is still read first. |
| **Shuffle the rows by key, and run the whole subplan on each batch of keys** | One mechanism for joins, `EXISTS`, windows and cohorts. An estimate runs it on the whole keys, once for each random group. |

It needs every key whole, since `lead` over a sample of a heavy hitter's rows is simply wrong. So it serves shipments, and not customers.

The coordinator merges that aggregate's groups, with no spill. The planner first took them for few if each had four rows in its sample, but one key alone can give a group that many.
Pairs of scans by customer then put 3 million groups on the coordinator, and ran nodes of 384 MiB out of memory. It now also counts the groups of a quarter of the keys, and extrapolates by Heaps' law.
Over a million run in stages.

## Results

The gate, over 20 samples of 1/12 of 60,000 parcels: 96.9% to 98.8% of intervals held in six forms, and none was far off.
`make bench NAME=ids` on 40 million `compacted` rows, with no option, a lightly optimised build and a load of 50 to 90, so only ratios mean much:

| Query | Usable at | CPU seconds to the exact answer, two runs | With `--blocking`, which uses no sample |
| --- | --- | --- | --- |
| `transit_by_service` | 1.4% | 8.8, 5.3 | 4.6, 4.9 |
| `customers_by_depot` | only when exact | 1.6, 1.6 | 1.0, 1.0 |
| Pickups joined to deliveries | 11% | 9.7, 9.3 | 6.0, 6.2 |
| `lead` by shipment | 1.4% | 62, 59 | 64, 64 |

On 100 million rows, in one run, `transit_by_service` was usable at 0.7% and `customers_by_depot` at 11%, where 98.6% of its 500 intervals held. Both were usable only when exact before.
`table add` returned in 0.06 s. On eight threads the sample of rows served after 4 s, and those of the ids after 13 s.

So a query that these samples help pays up to 60% more for its exact answer, and 90% in one first run, which must hash every key. I took no profile.
Here the two samples with their lists took 16% and 15% of the table's bytes. At 30 TB the limits add up to 12%: 6% for rows, and for each id 0.6% for its sample and 2.4% for
[its lists](242-lists-of-blocks.md). They are shares of the bytes, so that holds for 2 trillion rows too, where an id's sample is 1/320, or 6 billion rows. That is calculated, from predicted sizes.

## Left to do

Counts of keys still do not narrow after the sample. That needs a flag for each sampled key: whether a block of the table has shown it. Streams' tables have no samples of ids.
