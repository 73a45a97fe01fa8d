# 17. Keeping a whole process within its budget

Entry 06 showed that runs keep to their share. The limit is on the process: resident memory within 1.25 times
`--memory`. Figures are the larger `VmHWM` of two nodes, in MiB, from single runs on the reference table. The machine was
**shared and overloaded** (load 110 to 220 on 32 cores), so no time here would mean anything.

## Where it went

With a budget of 128 MiB the limit is 160.

| State | As first built | No huge pages, 10 ms to return memory | and returning it at once | and one thread, a smaller share for runs |
| --- | --- | --- | --- | --- |
| 500 groups | 194 | 131 | 117 | |
| A group for each row | 259 | 173 | 161 | **125** |
| Top 100 of those | 292 | 185 | 169 | |
| One distinct count | | 173 | 165 | **111** |
| A distinct count for each depot | 303 | 244 | 183 | 571 |

The first three columns read 20 million rows, and the last 40 million, which is over four times the budget for a group a row.
The tests hold ten times, with wider keys. With every change made, four jobs with ten times 128 MiB between them peaked
at 1.16 times the budget, and the count for each depot (24 million rows) at 0.88.
Two jobs at once peaked at 447 of 512 MiB, and at 1,641 of 2,048, both spilling.

- **The program's own code** is 70 MiB of it, after one query. The budget had allowed 32 for everything fixed. It now
  allows 88, and 32 for each thread, so a small node runs fewer threads.
- **Huge pages** took a node to 109 MiB before its first query, against 48 without. The allocator decides before `main`,
  so a node with under 2 GiB starts itself over without them.
- **Freed memory** is kept for four seconds by default. Returning it at once cost 12 to 31% more CPU time on large
  state than a 10 ms delay, so that is done only while the process is above three quarters of its budget. A node with
  2 GiB or more that is below that runs with the allocator's defaults, and pays only for a thread that looks.
- **A group's distinct values** were one row, however many. Where the index allows more than a few million, a lone
  `count(DISTINCT x)` now becomes a count of `GROUP BY keys, x`. Customers by depot stay as lists.

Wrong guess: that parked merges and pages in transit, which nothing charges, would be the trouble. They never showed.

## What does not keep to the budget

[22](22-what-did-not-fit.md) has since dealt with the first two.

- An exact answer that is sent to the client is held whole, several times over. Two million rows peaked at 929 MiB of
  1,024, but a day of customers took a 128 MiB node to 436 (as first built).
- A distinct count beside other aggregates, and a percentile, still keep a group's values in one row.
- Below about 100 MiB a node works, but its code alone passes the limit.

## Small disks

Three nodes with 16 MiB of memory ran `top_customers` on 163,000 customers, about 7 MB of state. With 12 MiB of disk each
it finished, evicting kept runs. With 8 it sometimes did, after moving reducers about. With 6 or less it failed in about ten
seconds, saying that the state does not fit. None hung. So a job needs about five times its state: slices that are past the
cut, and runs that are not yet merged, take the rest.

## A reducer that stops

One node of 20 was frozen, or run for one part in a hundred, from 10% of a job with a group for each of 100 million rows.
The others mapped 87 and 88 chunks a second, against 55 in a clean run: the machine's load moved more than the fault did.
In an earlier set they were 155 and 257, against 189. A small job sent meanwhile took 1.1 s and 5.7 s, against 2.3 s.
`make bench-limits` needs a quiet machine to say more.

## The tests, reviewed

Someone who had not written them reviewed what was changed after it failed.

- **A job that barely fits may finish or fail with the cause.** That is sound for "nothing deadlocks", but was **looser** for
  eviction: at 4 and 8 MiB the job failed, and at 16 nothing was evicted, so no right answer after an eviction was demanded. A
  case at 12 MiB now demands one. It held in five runs of five.
- **"Ran elsewhere"** is sound for a frozen node, since the job must end without it. It is **looser** for a slowed one: it adds
  up the other nodes' chunks, which reruns inflate. In one run that node mapped just 4 of its 120. The reviewer tried also demanding
  under 60 by the node's own count, and the frozen case then failed one run in seven. That failure's message was not kept, but both
  jobs had finished, and in seven more runs a thawed node went on to map up to 62 chunks of a job that had ended. So the count
  says nothing once the node is let go, and the test stayed as it was. It now reads that count while the node is still slowed.
- **`slowed()` is sound:** a late stop lengthens the pause, so a node is at least as slow as asked. But at a hundredfold, a stop
  that is 20 ms late makes a pause of 2 s, and then the test is of a frozen node. The simulator holds the merely slow one.

## On quiet machines

`make bench-limits`, once, on 8 cores. With ten times the budget in state, peak resident memory was 0.95 to 1.15 times a
budget of 128 MiB, and 1.01 times one of 512 MiB; with 7.8 times, it was 0.76 of 2 GiB. With one reducer of twenty frozen
or slowed a hundredfold, the others mapped at 1.04 and 1.07 times their pace, and one partition moved. The part that
loses one node of sixteen had not finished after 15 minutes on that small machine, and was stopped.
