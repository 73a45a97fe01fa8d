# 851. What a continuous query cannot follow

**Orders by the event time.** `lag(ts) OVER (PARTITION BY id ORDER BY ts)` saw one window, and an alert gave 0 rows for 151. [Entry 655](655-what-a-window-may-claim.md) let that stand,
since a total by `hour(ts)` within a day's window is meant so. But the planner cannot tell the two apart, and the harmless one can say so with `PARTITION BY window_start`. So both are refused.
Rankings are not: `row_number() … ORDER BY ts` is how repeats are removed within a window.

**A joined table that has changed.** The query keeps its copy, so that a replay gives the same windows.

| Where to say so | Against |
| --- | --- |
| In each window | A window is final, and would depend on when it was computed. |
| In the `started` event | Each follower would wait for a check of the table's source. |
| **In the job's status** | A reader of windows alone does not see it. |

The status compares the pinned version with the one that a new query would get. It does not notice that a view has been replaced.

**Stored queries.** The totals of empty windows changed, so SQL has a fourth edition. The check for an outdated meaning compared only logical plans, which are the same here. It now also asks
whether the totals differ, and whether the query would be refused today.
