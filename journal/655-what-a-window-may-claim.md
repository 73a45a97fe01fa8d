# What a window may claim: doubtful orders, first windows and failures that may pass

A tester of streams got final windows that were wrong in three ways. Each came from a guess that was made where nothing was known.
The options below were weighed by reading, and only the chosen ones were built. Nothing was timed.

## An order that the planner cannot follow

[Running totals gave 1, 2, 3 for 1, 3, 6](bugs/windows-running-total-sees-one-window.md).

| Option | Verdict |
| --- | --- |
| Teach `reach` more operators | Every node plans a stored query again, and its carried state is a list by position. One more call that reaches would shift that list under a running job. And the next unknown operator would be wrong again. |
| Refuse any order that reads a bound or the event time | It refuses a ranking by rate, by silence, or by the latest value. |
| A taint analysis, at the submit only | Chosen. Unknown operators pass the taint on. Only counts, conditions and the difference of two times drop it. `PARTITION BY window_start` always says "within". |

The wrong guess was that `DISTINCT ON` is planned as `first_value`. It packs all its values into one `min`, so one bound would taint the
whole row. A test of what must still run failed, and the analysis now follows each packed value.

Left as it was: with no join, an order by the event time among several groups of one window works within that window.

## Where a stream begins

[An alert left out its first empty windows](bugs/windows-since-skips-first-empty-windows.md). Reading the first chunk at the submit would have
passed the test, but not helped an alert that is submitted before its load. So the coordinator decides, from the decisions up to its cut.

[The rest of a long silence](bugs/windows-alert-stops-after-a-thousand-empty.md) could have been saved in one loop, but none would be published
until all were. Instead the coordinator emits the same cut again, just as its successor would.

## A failure that may pass

[An outage that only some records meet](bugs/windows-short-outage-is-final.md) looks exactly like a bad record. Only time tells them apart.

| Option | Verdict |
| --- | --- |
| Wait for ever | One bad record stops the job, against the promise that it fails only its window. |
| Keep more sound inputs | It misses caches and shards, and any call that no input has made yet. |
| A fixed wait for each input | With a bad record in each chunk, the job falls behind without bound. |
| A token bucket that only futile waits draw on | Chosen. It holds 60 s, an input may use half of what is left, and it refills at a quarter of real time. |

This does not end [the outage before a first success](bugs/windows-program-outage-before-first-success.md).
