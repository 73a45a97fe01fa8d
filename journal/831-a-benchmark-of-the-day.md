# 831. A benchmark of the day

## The problem

Each run on hundreds of machines had set-up scripts of its own, which were not kept, and [one was lost](502-openings-on-400-machines-again.md) to its store. The benchmark that was kept was too kind, as
[entry 830](830-where-the-time-went-before.md) showed: its ids could be combined, its analysts left the moment an estimate was usable, and it read no machine's counters. `make bench NAME=day` now does both jobs.

## Decisions

| Need | Chosen | Not chosen |
| --- | --- | --- |
| An exact oracle for 800 million scattered ids | An id is a Feistel permutation of a shipment's number. Each machine undoes it, and keeps only where the count of scans changes from one number to the next. All of a machine's partial results take 0.85 MB. | Random ids need a shuffle of the whole table in DuckDB, or a check of totals only, as in entry 830. |
| Many different lookups and distinct counts | The oracle gathers the rows of 1,000 small customers and four small depots, and runs any such query on them. | A partial query for each costs every machine a scan, so there were eight lookups. A distinct count of all customers is still not in the load. |
| 8,000 users | Two processes for each core, and a thread for each open ask. Answers are scored afterwards, on all cores. | A process for each user, which the other benchmarks keep. |
| The machines' counters | A small reader on each machine, which serves its record over HTTP. It needs nothing of the build but `/metrics`. | The jobs' own profile, which `3d0ee349` lacks, and which cannot see the kernel or the host. |
| Two builds on the same machines | Each has its own etcd, ports, node folders and samples, over the same files. One runs at a time. | Both at once would share 4 GiB. An upgrade in place cannot go back. |

The limits use entry 830's figures: 3.5 ns a row for a cached scan, 45 for a grouping by id, and 35 for a top-k, which is what `3d0ee349` needs and so is no true floor. A lookup's limit is a scan, which an index can beat.
Analysts share 80 questions, and dashboards 12, so a build that keeps answers would look better here than it is.

A share of 12 million rows, of a table of 4 billion, took one core 16 s to make and 18 s to answer, in 0.8 GB. None of its ids occurred twice. The client joined 400 such shares' results in 12 s, and merged them in 3 s, on four busy cores.

## What the rehearsals found

They ran on loopback, with three members of etcd, three stores, three nodes and `3d0ee349` as both builds.

- **With three masters, the first store held nothing in two of three starts.** In the one whose log we read, it was the leader. Its own volume server never joined, and its log grew twenty times as fast as the others'. Our first guess was chance. The set-up now has one master, and waits until every server has joined.
- **SeaweedFS places volumes at random:** 5, 10 and 9 on three servers. That may be why earlier runs had one server [full](200-the-new-policy-on-400-machines.md) or saturated. Each now gets eight, and they held 121, 141 and 161 MB.
- **Revoking 8,000 tokens took minutes**, since each reply waits for a lease to run out. 128 now wait at once.

## The question for a small cluster

Loopback cannot show what a borrowed machine has: which Python and C library, how much disk, how many open files, which network interfaces, and how soon a planned partition follows a planned start.
A run on 400 machines costs eight core-hours a minute, so five machines are asked first.

They had our Python and C library, 24 GB of free disk, and a limit of 20,000 open files. A partition and its healing each took effect within 0.3 s of the plan. That took 0.4 core-hours.
**The set-up itself has not run on separate machines**, since the programs could not be copied to these.
