# A table of ended jobs

**Problem.** Jobs were forgotten after a day, so there was no audit trail, and no way to ask who uses the cluster. `system.jobs`
must hold each job once, for 90 days, with no write for each job, and must hide private jobs.

| Who writes | Verdict |
| --- | --- |
| Each coordinator, from a buffer | Loses rows in a crash, and makes a file for each node and period. |
| The archiver, with each batch | In bulk and durable. But a batch that is tried again repeats its rows, jobs that are never archived need another way, and a job shows only after 3 to 6 minutes. |
| **The archiver, under a manifest** | Chosen. A job's row rides on the record of its end. A manifest lists the files, and the records that are already in them. One compare-and-swap every 3 minutes commits it. A query adds the records that it does not list. |

| Hiding private jobs | Verdict |
| --- | --- |
| A view with a filter, over a hidden table | The hidden name must then be unreachable by any spelling, and the planner's statistics and constants still see all rows. |
| A file for each user | 80 users make 7,200 files. |
| **Private rows in files of their own** | Chosen. An analyst's table has the shared files, and one made for the query with the recent rows and their own private ones. |

A submit that is passed to another node used to lose its session. It now keeps whether its user is an administrator. A query of
this table does not start again after an upgrade, since its plan does not have that.

## What stands in the way

None of this was measured at scale.

- Each query reads every file's footer, one after another. A quiet cluster has one or two files a day, but 200 jobs a second would make 480. The manifest should carry the files' indexes, and a day's files should be merged.
- The list of files is found through the metadata store, so a cluster that has lost that starts a new history.
- Rows expire by whole files, and only when a later job ends.
