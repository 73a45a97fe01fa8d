# 363. Limiting the planner by work

**The problem.** The planning sample was given up after a second of processor time, and [that showed in answers](bugs/sql-slow-planning-sample.md).

| Option | Verdict |
| --- | --- |
| Make a bare `LIMIT` the table's first rows, whatever was read | Not built. It changes a documented order, and leaves the choice of stages. |
| Sample only queries with cheap expressions | Not built. `WHERE note LIKE '%x%' LIMIT 10` would read its whole table. |
| Count the budget's checks | Not built. Waits and cache misses make checks too. |
| **Count the bytes that operators reserve, and the rows that expressions see** | Chosen. Every costly kernel already predicts its bytes, to respect the memory budget. |

A pattern is charged by its length and its counted repetitions, and one that differs between rows is never sampled. Under the limit a scan does not test
packed columns, since that would make the count depend on the cache.

The clock still limits the forecast of the state's size, the choice of a plan within keys, and a continuous query's trial load. Those decide the number of
reducers and the estimates, and no exact answer. It also refuses a query that takes 10 s to plan.

**What the first count missed.** DataFusion's operators reserve little. A moving median over 30,000 rows, in a subquery of 200,000, was sampled until
the query was refused after 10 s, and a full join of 10 billion pairs took 5.6 s. So their rows count too, and so does an accumulator's size for each value that it gives.
