# Refreshes that merge nothing

## The problem

Past its sample, an aggregate of aggregates, a self-join or a window by an id rests on the sample's whole keys, which no longer
change. Yet each cut merged all the state to make the same estimate again: 345 CPU-s against 83 for `--blocking`, on 300 million rows.

## Options

| Option | Outcome |
| --- | --- |
| Always keep the last result once the levels are whole | Wrong. An answer also shows the groups that only partial keys have, and a heavy hitter or NULL may first appear after the sample. |
| Evaluate a fixed share of the hashes | Not built. Such an answer stands for less than its cut, and needs its own coverage and receipt. |
| Look up only the changed keys | It exists, but a cut of an eighth changes over half of the keys, so it seldom applies here. |
| **Keep the result if the new slices are shown not to change it** | Chosen. The answer is the one that a whole pass gives. |

The proof reads each new slice once, unmerged. It must have no key that the sample holds, and each of its inner groups must fall in an outer
group that whole keys already have. That suffices if the outer keys follow from the inner keys and at most one minimum or maximum,
since a merged group then has the outer keys of one of its parts. Self-joins and windows never show partial keys, and read nothing.

Also, an estimate that was not yet usable had a cut after every round, whatever that cost. Past a sample, large state now waits until a refresh is due.

## Measured

60 million rows, on four cores of a machine whose load was 60 to 190. Each is one run, and blocking runs alone differed by up to 70%.

| With early answers, CPU-s | 3d0ee349 | Now | `--blocking` |
| --- | --- | --- | --- |
| `transit`, one thread (longest gap) | 15.3 (7.0 s) | 11.4 (4.0 s) | 9.1 to 13.2 |
| Distinct shipments by depot, one thread (longest gap) | 10.2 (5.6 s) | 4.7 (4.0 s) | 4.1 to 7.6 |
| A self-join, four nodes | 17.0 | 12.1 | 8.4 to 10.4 |
| `lag`, four nodes (longest gap) | 34.5 (4.6 s) | 26.6 (6.8 s) | 21.3 |
| Top shipments, four nodes (longest gap) | 19.0 (3.6 s) | 20.6 (5.0 s) | 4.1 to 5.6 |

The distinct count gains because its forecast is now right ([861](861-three-cliffs-of-the-planner.md)): it has over 4 million groups, and so no longer narrows.

## What stands in the way

- **The last cut now holds the whole merge**, and nothing is published during it. That is 4 s for 60 million rows on a thread, so it passes 10 s at about
  150 million, and far sooner for a window, whose longest gap has grown. Only answers from finished ranges of hashes would mend that.
- Receipts, heavy hitters, a join between the two aggregates, and an outer group with no whole key in some partition still take the former paths.
- A top-k by id changes at every cut. Its passes spend most of their time on the sampled keys' observations.
- The profile of a blocking `transit` is flat: 22% is the kernel clearing new pages, 8% decoding Parquet, 6% merging extremes, and 8% encoding slices.
  The cost of a row was not lowered.

## The step that did not yield

A probe logged each stretch of over 0.1 s between two yield points, under `test_a_large_distinct_count_gives_up_its_thread`. All were at the end of a chunk, and
took about 0.2 s. The first guess was the page's digest and its copying into a run. With those in steps the stretch remained: it lay about the
concatenation of the merged pieces, which faults in the memory of twelve million groups. That now yields after each piece, though the probe was not run again. No single stretch came near
the test's limit of 1 s, so a failure takes several, or a stall of the disk as well.
