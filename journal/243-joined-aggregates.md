# 243. Joined aggregates

Of two aggregates of one table that a query joined, one was read whole before the first estimate. So two periods, a week against the one before, or a depot
against the network had no early answer to speak of.

Both now become one aggregate by all their keys, with each one's conditions as a `FILTER`. What is done above that was the choice:

| Option | For | Against |
| --- | --- | --- |
| The join as a filter on the merged groups | any number of groups; the estimator's own intervals, with covariances; `EXCEPT` by customer becomes an aggregate of aggregates | only a join by all the keys |
| Windows over the merged groups | no new operator | only where one side's keys are among the other's, and so not for "the week before"; not built |
| An operator whose input is used twice, under [replicates](172-replicates.md) | any join | up to 20,000 groups, all on the coordinator |

The first is used where it applies, and otherwise the last. The plan is a tree to every analysis, so a second use of the groups would have passed for an exact
table, and an interval would have left out half of the error. Hence one opaque operator.

The exact answer must not change. So a sum of floats is never rolled up from finer groups, which leaves a depot's mean charge against the network's as it was, and
a condition that can fail is never moved to other rows. An argument that can fail is guarded by its side's condition.

## Results

Over 20 samples of 1/12, 96.8% to 98.6% of the intervals held in three forms, first and last, and none was far off.

Of the 20 everyday statements that lacked intervals, 15 have them in every computed column before half is read, on 10 million `compacted` rows with no option, and
every exact answer equalled DuckDB's. Four had before. The goal was 16. These are left:

| Statement | Why |
| --- | --- |
| Days with a high z-score | The rate has intervals. That table has no incident, so the days that pass are noise, and no z-score's row is in every replicate. |
| Duplicated scans | There are none, and a lone count of under four events has no interval. |
| A correlation | It needs three more measures, and a gradient of six terms. The deviation beside it has intervals. |
| Distinct pairs of depot and scanner | That is no id, and distinct values of sampled rows cannot be scaled. |
| Customers' deciles | `ntile` ranks all the keys against each other. |
