# 211. Planning and stopping in a rush

Three faults of [the run on 400 machines](200-the-new-policy-on-400-machines.md). The causes were found by reading.

## Eight reducers for 511 million groups

Planning is hedged: if the planning sample is late, a second attempt goes without it. That was meant for a store that does not answer. But the timer
ran whatever the planner waited for, and was only 50 ms on a node that had any request queued for the store, as a busy one mostly has. So
a planner that was merely short of processor time got a rival, and the rival's plan had at most eight reducers.
On [100 machines](210-what-a-wide-opening-waits-for.md) the rival ran for 3 plans of 1,033. The heavy groupings were planned from a block of the table, which is seldom cached,
so for them the store is the likelier cause.

| Option | Verdict |
| --- | --- |
| Take the cap away | A key's range is a poor bound. Ids up to 10^12 would give a reducer to every thread, and a text key would still get one in all. Not built. |
| Change the number of reducers as the job runs | Every label and checkpoint names its partition. Not built. |
| **Hedge only once the planner is seen to wait for a store**, or after 2 s more | Chosen. |
| **Without a sample, a reducer for every 32 million groups that statistics allow** | Chosen too. It is about 2 GiB each at worst, and 120 reducers for 4 billion rows. |

The cost: with no sample to plan from, a small grouping by a text key over billions of rows gets those 120 too. A query that keeps only
its first few rows now gets one reducer, where a rare filter gave it eight.

## A stop that took 124 s

A successor of a job's coordinator has no estimate to stop with, so it computes the stored cut's again, for up to 120 s. The figure
fits that, though no log showed it. The limit [was raised on purpose](bugs/jobs-cancel-gives-up-on-a-slow-recovery.md), for small jobs on starved nodes.
A job that has shuffled 2 GiB now gets 10 s, since its state is what the cancel is meant to free. It may then stop with no rows.
Storing every estimate would keep those, at a write to the shared store for each refresh; that was not built.

## Listing 1,000 files for every query

| Option | Verdict |
| --- | --- |
| Let the measured time of a listing decide | A table's promise of freshness would change with the store's load. Not built. |
| Share listings across the cluster | It adds a hop and a node to wait for, and a query still waits for up to two listings. Not built. |
| List beside the job, and hold back only the exact answer | Every new file would end the running submits with `table_changed`. Not built. |
| **In a store, a table of over 100 files is small only up to 10 GB** | Chosen. |

The rule is a proxy: a large table has many nodes and analysts, and each node lists for itself. A table on a disk is as before. The gain is that of entry 200's
1,001st file, which took the median in a rush from 1.25 to 0.49 s. A table of 1,000 small files still pays for its listing.
