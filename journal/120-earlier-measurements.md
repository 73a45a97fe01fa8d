# Measurements of the builds up to `96875c7`

These stood in the performance guide, which cited eight commits and had no current figure. The fixes after `96875c7` widened
intervals, above all those from blocks, and changed the order of a node's work, so none of this describes a later build. In
particular, it is no longer true that the sample gains nothing on `in_order`: without one, `late_by_depot` is never usable there.

The first section and [Hundreds of machines](#hundreds-of-machines) name the builds that they measured. Every other figure
is of commit `03708d3` or an earlier build. A *rush* is many
analysts submitting their queries at the same moment. An estimate is *usable* when nine cells in ten are within 5%, both
in truth and by their intervals.

## Five layouts, with and without a sample

**A query that the sample suffices for was usable in about the same time however a table is stored.** On the four hard
layouts the slowest of 80 queries waits a fraction of what it did. But five of the seven goals are missed on at least one layout,
and on `in_order`, the easy layout, the sample gains nothing. A query that needs more rows than the sample holds still depends on
the layout and on the table's size, and [other queries on a smaller machine](#a-smaller-machine-and-a-larger-table) missed the goal by far more.

*Old* is `03708d3`, which has no sample, and *new* is `996611a` with its default sample of 1/9. Each [layout](#five-layouts) had
600 million rows in the page cache, and four nodes on a quiet virtual machine with 32 AMD EPYC cores. There were three runs, each
with a new sample and 80 new queries. Figures are medians, with the worst run in brackets. The old build took turns with
`e15378f`, and `996611a` was then run alone on another such machine, with the same data and queries. Every job's answer was checked against DuckDB's, and all agreed.

| Goal | At most | Measured | Verdict |
| --- | --- | --- | --- |
| Rows read until usable | 3 x the ideal | 2.5 to 2.9 x, worst query | Met on all five |
| Usable `late_by_depot`, alone | 0.1 x DuckDB | 0.096 to 0.141 x | **Missed** on four |
| The slowest usable estimate of 80 | DuckDB's time for two | 0.8 to 2.4 x that | **Missed** on four |
| The same with four times the rows | 1.2 x that wait | 2.0 x on `compacted`; with 1.8 times the rows on eight cores, 0.6 to 6.2 x | **Missed** |
| The exact answer, with a sample | 1.1 x without | 1.4 to 1.8 x, worst query | **Missed** on all five |
| Making the sample | 1.5 x one scan | 1.3 to 1.9 x | **Missed** on four |
| The sample's size | 2 GB; an eighth of the rows | 1.3 to 1.5 GB; a ninth | Met on all five |
| The honesty gate | 20 seeds | 95.2% held at worst | Passed on all five |

Journal entries [93](93-the-cost-of-a-rush.md) and [84](84-a-denser-and-cheaper-sample.md) have profiles of the
misses at 600 million rows, and what was tried.

### Eighty queries at once

All three rushes are shown. The first is often the slowest, since it has to decode more.

| The slowest usable estimate, s | `in_order` | `compacted` | `by_depot` | `bad_clocks` | `incidents` |
| --- | --- | --- | --- | --- | --- |
| `03708d3` | 0.86, 0.74, 0.92 | 5.25, 3.74, 4.33 | 8.11, 10.02, 10.24 | 5.23, 2.03, 3.79 | 4.88, 3.34, 4.38 |
| `e15378f`, in turn with it | 0.97, 0.94, 0.89 | 4.50, 0.74, 0.96 | 1.55, 1.60, 1.38 | 3.00, 0.91, 0.95 | 2.43, 1.45, 1.16 |
| **`996611a`** | **0.99, 0.96, 0.79** | **0.79, 0.84, 0.98** | **1.39, 1.43, 3.21** | **3.42, 0.90, 0.86** | **2.03, 1.75, 1.04** |
| The goal: DuckDB's time for two | 0.70 | 1.02 | 1.10 | 0.83 | 0.73 |

The slowest queries are nearly always those that need more rows than the sample holds: 500 groups, or a flat top-k, over a few days and
with a filter. On a sorted table they are usable only at the end. Two exceptions are not explained: the 4.50 s on `compacted` and the 3.21 s on
`by_depot` were easy queries, usable at 0.2% and 0.1%. Eight further rushes on another machine did not repeat the first.

| Seconds | `in_order` | `compacted` | `by_depot` | `bad_clocks` | `incidents` |
| --- | --- | --- | --- | --- | --- |
| The median usable estimate, old | 0.31 (0.37) | 1.67 (1.68) | 6.88 (7.15) | 0.91 (1.10) | 0.64 (0.86) |
| New | 0.31 (0.31) | 0.30 (0.33) | 0.27 (0.30) | 0.27 (0.35) | 0.34 (0.37) |
| The last exact answer, old | 7.5 (7.9) | 6.4 (8.6) | 12.0 (12.5) | 8.5 (9.0) | 8.5 (10.8) |
| New | 9.0 (9.3) | 8.1 (10.2) | 10.8 (11.7) | 10.2 (10.6) | 9.4 (11.2) |
| DuckDB, one after another | 27.9 (29.4) | 40.8 (43.4) | 43.9 (46.5) | 33.1 (34.5) | 29.3 (30.4) |

**With four times the rows**, 2.4 billion on `compacted`, two rushes of `e15378f` each had a slowest usable estimate of 1.9 s, against a
median of 0.96 s above. Their medians were 0.35 and 0.32 s, so only the queries that outrun the sample grow with the table.
DuckDB's time for two queries was 3.5 s.

### A smaller machine, and a larger table

These are rushes of `996611a`, with other queries than above, on two nodes that shared eight cores and 32 GiB. Each cell had a virtual
machine of its own, and two rushes; all cells had the same two sets of queries. The disks held no more than 1.1 billion rows. Every
answer agreed with DuckDB's. The old build was not run here.

| Seconds | `in_order` | `compacted` | `by_depot` | `bad_clocks` | `incidents` |
| --- | --- | --- | --- | --- | --- |
| 600 million rows: median usable | 0.53, 1.14 | 0.68, 1.19 | 0.45, 0.68 | 0.62, 0.90 | 0.87, 1.55 |
| **The slowest** | 3.0, 5.5 | 5.2, 11.9 | 16.2, 16.3 | 4.7, 5.7 | 4.4, 6.8 |
| The goal: DuckDB's time for two | 2.0 | 2.9 | 2.4 | 2.2 | 2.0 |
| 1.1 billion rows: median usable | 0.74, 1.40 | 0.68, 0.99 | 1.00, 1.11 | 0.80, 0.93 | 0.81, 1.50 |
| **The slowest** | 4.8, 14.6 | 23.5, 7.2 | 85.1, 101.4 | 8.9, 19.5 | 6.4, 38.5 |
| The goal | 4.1 | 4.6 | 5.9 | 4.0 | 3.8 |

The median grows little with the table, but the slowest grows faster than the table. At 1.1 billion rows each layout's slowest query was usable only at its exact
answer. The default sample is a smaller share of a larger table, and a query that outruns it competes with 79 exact scans. On `by_depot`
those scans also used 3.3 times the CPU for 1.8 times the rows, and the last ended no sooner than DuckDB's. That has not been profiled.

### One query alone

| Million rows read until usable | `in_order` | `compacted` | `by_depot` | `bad_clocks` | `incidents` |
| --- | --- | --- | --- | --- | --- |
| `late_by_depot` (ideal 8.2), old | 21 (26) | 600 (600) | 600 (600) | 16 (49) | 116 (147) |
| New | 16.7 (16.7) | 16.7 (16.7) | 16.7 (16.7) | 16.7 (16.7) | 17.6 (17.6) |
| `late_by_region_day` (ideal 2.9), old | 21 (62) | 600 (600) | 600 (600) | 600 (600) | 52 (62) |
| New | 8.4 (8.4) | 8.4 (8.4) | 8.4 (8.4) | 8.4 (8.4) | 5.1 (5.1) |
| `storm_week` (ideal 10.6), old | 5 (10) | 140 (140) | 345 (345) | 82 (88) | 140 (140) |
| New | 3.9 (3.9) | 3.9 (3.9) | 9.6 (9.6) | 5.1 (5.1) | 4.8 (4.8) |
| `top_customers` (ideal 2.0), old | 11 (11) | 6 (14) | 8 (20) | 7 (8) | 4 (8) |
| New | 4.2 (4.2) | 4.2 (4.2) | 4.2 (4.2) | 4.2 (4.2) | 5.1 (5.1) |

The ideal is for a uniform sample of the whole table, so a query that skips most blocks can beat it. On `incidents` the ideal for
`storm_week` is 121 million rows, and the level of extreme rows is what makes it usable so soon.

| Seconds | `in_order` | `compacted` | `by_depot` | `bad_clocks` | `incidents` |
| --- | --- | --- | --- | --- | --- |
| Usable `late_by_depot`, old | 0.053 (0.072) | 0.148 (0.166) | 0.181 (0.189) | 0.064 (0.068) | 0.092 (0.149) |
| New | 0.075 (0.080) | 0.090 (0.094) | 0.072 (0.081) | 0.088 (0.092) | 0.072 (0.080) |
| DuckDB's exact answer | 0.57 (0.69) | 0.89 (0.93) | 0.75 (0.76) | 0.62 (0.66) | 0.59 (0.61) |
| Usable `top_customers`, old | 0.15 (0.16) | 0.15 (0.20) | 0.16 (0.21) | 0.13 (0.16) | 0.12 (0.19) |
| New | 0.16 (0.18) | 0.18 (0.19) | 0.16 (0.17) | 0.17 (0.19) | 0.19 (0.20) |

A usable `top_customers` comes later than it did. The new build's run is only the second read of a new sample, and so decodes it.

![The error of late_by_depot against time on each layout, for the old build and the new](layouts.svg)

The plot is from the runs for the honesty gate, on eight cores. An answer is within tolerance below the grey line. Each of the new
build's runs comes straight after it has built a sample, and reads the table cold, whereas most of the old build's find it decoded in
their caches. So the right-hand ends of the lines are not comparable.

### What the sample costs

|  | `in_order` | `compacted` | `by_depot` | `bad_clocks` | `incidents` |
| --- | --- | --- | --- | --- | --- |
| Exact `late_by_depot`, s, with and without | 0.15, 0.14 | 0.17, 0.15 | 0.19, 0.16 | 0.19, 0.14 | 0.16, 0.14 |
| Exact `late_by_region_day`, s, with and without | 0.16, 0.15 | 0.18, 0.17 | 0.26, 0.23 | 0.16, 0.16 | 0.16, 0.14 |
| Exact `storm_week`, s, with and without | 0.28, 0.15 | 0.21, 0.14 | 0.23, 0.17 | 0.28, 0.18 | 0.28, 0.16 |
| Exact `top_customers`, s, with and without | 1.99, 1.86 | 2.37, 2.23 | 1.80, 1.71 | 2.02, 1.96 | 2.03, 1.96 |
| Making the sample, s | 3.8 (4.4) | 5.5 (6.7) | 4.7 (4.8) | 3.6 (4.6) | 3.8 (4.0) |
| One scan of every column, timed once, s | 2.0 | 4.3 | 3.1 | 2.2 | 2.2 |
| The sample's size and the table's, GB | 1.3, 9.2 | 1.5, 11.2 | 1.4, 9.7 | 1.5, 9.5 | 1.3, 9.2 |

Both exact answers are from the nodes' caches of decoded columns.

### Whether intervals hold

Each layout had 600 million rows, two nodes on eight cores, and 20 runs of `13044d5`, each with a new sample. The shares are the worst over the
four queries' first estimates, first usable ones, and the answers at which `--until-error 5%` stopped.

|  | `in_order` | `compacted` | `by_depot` | `bad_clocks` | `incidents` |
| --- | --- | --- | --- | --- | --- |
| Intervals that held, % (at least 90) | 95.2 | 95.3 | 95.2 | 95.6 | 95.3 |
| Off by over three half-widths, % (at most 1) | 0.04 | 0.04 | 0.10 | 0.05 | 0.10 |
| Stopped answers with every scored group, % (at least 95) | 100 | 100 | 100 | 100 | 100 |

To repeat all this, with `OLD` naming a build of `03708d3`:

```sh
make bench NAME=layouts ROWS=600000000 ARGS="--against OLD --runs 3 --seeds 20 --plot layouts.svg"
make bench NAME=rush ROWS=2400000000 ARGS="--layout compacted"
make bench NAME=rush ROWS=1100000000 ARGS="--layout by_depot --nodes 2 --runs 2 --seed 4417"    # on eight cores
```

## One machine

600 million reference rows, new for each series, in the page cache; four nodes on a quiet virtual machine with 32 AMD
EPYC cores. Every exact answer equalled DuckDB's, and 96% of the first usable intervals held. Nodes cache decoded
columns, never results.

### Eighty different queries at once

`make bench NAME=rush`, on a new cluster each time. Three sets of queries, run by the old build and the new in turn.
With 80 waits, the p99 is the slowest.

| Seconds | `d8b91cc` | The newer build | Goal |
| --- | --- | --- | --- |
| **Usable estimate, p99** | 3.34, 1.90, 1.65 | **1.21, 1.17, 1.35** | 0.1 times DuckDB's; it is 0.03 to 0.05 |
| Usable estimate, median | 0.87, 0.53, 0.49 | 0.39, 0.44, 0.55 | |
| First estimate, p99 | 1.57, 1.21, 0.82 | 0.57, 0.74, 0.65 | |
| The last exact answer | 22.4, 22.4, 17.0 | 9.4, 13.1, 9.5 | 0.5 times DuckDB's; it is 0.29 to 0.39 |
| DuckDB, one after another | 32.1, 33.6, 29.5 | | |
| Peak memory, GB | 41, 43, 39 | 18, 26, 15 | |

The newer build's column is the best of [three settings of the cache](41-fresh-memory.md) that were tried in
those runs, and the one that was kept; the others' p99 was 1.31 to 1.69 s. It was not timed again afterwards. The first
baseline, `267d509`, had a p99 of [6.0 to 10.9 s](18-scheduling.md) on another day.

### Lookups beside a rush

`make bench NAME=lookups` times exact lookups of one customer, alone and then beside a rush and four heavy jobs. It has so far been run
only on four busy cores, with [these results](94-short-work-first.md#results).

### Eighty analysts at work

In `make bench NAME=analysts`, simulated analysts think, submit queries, stop them early or disconnect, and at one
moment all submit together, beside two heavy exact jobs. Three runs of 20 s and about 135 queries, on an earlier build
that had the slowest of those three settings. The old build was not measured.

| Seconds until | Median | p99 | Slowest |
| --- | --- | --- | --- |
| A usable estimate | 0.13, 0.26, 0.36 | **0.84, 1.62, 1.15** | 1.18, 1.81, 1.20 |
| The same, outside the rush | 0.07, 0.07, 0.07 | | 1.18, 0.30, 0.58 |
| An analyst's next refresh, at worst | | | 3.7, 2.7, 1.3 |
| A heavy job's | | | 8.7, 8.6, 6.0 |

On a host that was overloaded and short of memory, such a run had a p99 of 14 s, and a heavy job waited 31 s for a refresh.

### One query alone

`make bench NAME=reference`, on that earlier build. The mean of two runs, and the worse in brackets.

| Seconds | Usable | Exact | `--blocking` | DuckDB |
| --- | --- | --- | --- | --- |
| `late_by_depot` | 0.06 (0.07) | 0.38 (0.60) | 0.40 (0.66) | 0.59 (0.60) |
| `late_by_region_day` | 0.05 (0.05) | 0.19 (0.19) | 0.18 (0.18) | 0.73 (0.73) |
| `storm_week` | 0.12 (0.12) | 0.27 (0.27) | 0.22 (0.23) | 0.37 (0.38) |
| `top_customers` | 0.14 (0.15) | 2.21 (2.30) | 2.28 (2.32) | 2.41 (2.51) |
| `customers_by_depot` | no intervals | 1.30 (1.35) | 1.41 (1.45) | 4.10 (4.28) |
| `transit_by_service` | no intervals | 14.5 (16.1) | 10.5 (10.6) | 12.2 (12.9) |

- **These are not all like for like.** DuckDB decodes every time. The worse runs of `late_by_depot` read the files, as
  DuckDB does, and its better ones and all of `late_by_region_day` came from the cache of columns.
- **Missed:** early answers may cost 1.1 times `--blocking`. They cost `storm_week` 1.24 and `transit_by_service` 1.37.
  [Later work](57-large-state.md) took the second to between 1.1 and 1.3, on half the rows and eight cores.
- **Not measured:** Spark in the same run, and a shuffle over a limited network.

### Five layouts

Real tables are compacted, partitioned and untidy. `firstlight generate --layout` stores the reference log in five ways:

| Layout | What it holds |
| --- | --- |
| `in_order` | The log in order of time. This is the default, and the easiest to estimate from. |
| `compacted` | The same rows, with each file sorted by `depot, scan_time`. |
| `by_depot` | The same rows, in Hive partitions by depot. Each file is one row group of up to a million rows. |
| `bad_clocks` | One scan in 200,000 is dated 1970, and one in 50 is stored up to a day late. |
| `incidents` | In one stretch, 0.15% of the log, `charge` is 100 times too large. For three hours half of the scans have a new `service`. For seven hours half of all deliveries are late. The seed places all three within the week of `storm_week`. |

`rush`, `reference`, `analysts`, `outage` and `leaving` take `--layout` and `--sample default|off|1/N`, and wait for the sample before timing.
`make bench NAME=layouts` generates each layout in turn, measures it and deletes it. Its summary sets each figure beside a yardstick:

| Figure | Yardstick |
| --- | --- |
| Rows read until a reference query is usable | The ideal: how many a uniform sample of the whole table needs, from variances that DuckDB computes |
| The wait for a usable `late_by_depot` | DuckDB's exact answer |
| The slowest usable estimate of 80 queries at once | Twice DuckDB's mean time for one of them |
| The exact answer, for the query that a sample slows most | The same files, added with `--sample off` |
| From `table add` until `table wait` returns | One `--blocking` scan of every column |
| The sample's bytes and rows | The table's |

Its honesty gate takes each query's first estimate, its first usable one, and the answer at which `--until-error` stops, with a new
sample for each of `--seeds` runs. `--plot FILE.svg` draws error against time; a second run with the same file and another `--label`,
such as one with `--sample off`, is drawn beside the first. `--against BINARY` has an older build take turns with this one, on the same data and rushes.

## Hundreds of machines

**Under the full load the goals are missed, already on 100 machines, so this build was not run on 400 or 1,000.** The
figures are of commit `9524108`, one run each. [Entry 98](98-the-full-load-on-real-machines.md) finds the causes.

| Under the full load | Goal, for 400 | 100 machines | 25 |
| --- | --- | --- | --- |
| Usable estimate: median; p99 | 0.3 s; 1.5 s | **1.04 s; 49 s** | **1.19 s; 73 s** |
| The slowest, around a killed or frozen machine or coordinator | 5 s | **never** | **never** |
| Longest gap between refreshes, without faults; with them | 10 s | **21 s; 16 s** | **23 s; 47 s** |
| Longest delay of a window, without faults; with them | 5 s | 4.1 s; 4.8 s | 4.4 s; **7.8 s** |
| Failed jobs; reducers moved without a fault | none | none; none | none; none |

*Never* means not usable when the run cancelled what was left, 15 s after the last ask. None of the 3,217 jobs gave a wrong
answer: exact answers were compared with DuckDB's, and intervals passed the honesty gate in every run of the analysts.
Estimates were not recomputed from receipts. Every window was right at 100 machines; at 25, mistakes in the benchmark left
the windows unchecked.

The machines were virtual, with one core and 4 GiB each. The slowest took 1.6 times as long as the fastest to generate its
data, and speeds vary between runs. Their network was tunnelled through those same cores, and under load a node got about
70% of its core. The table was `compacted`, with 100 million rows a machine and the default sample (1/28), in unreplicated
SeaweedFS on one 4-core machine for each eight. etcd and Kafka had three machines each. There was no TLS, and caches were warm.

### One job alone

| Seconds | 25 machines, 2.5 billion rows | 100 machines, 10 billion |
| --- | --- | --- |
| `table add`; `table wait`, from cold caches | 3; 65 | 8; 139 |
| `late_by_depot` through ten nodes, first estimate: median (range) | 0.08 (0.06 to 0.10) | 0.07 (0.06 to 0.09) |
| Usable | 0.14 (0.11 to 0.23) | 0.15 (0.10 to 0.20) |
| Usable, in the first ten queries after the sample was built | 0.16 (0.11 to 0.34) | 0.18 (0.15 to 0.51) |
| Exact, each run | 5.0, 4.3, 4.1 | 5.8, 5.1, 4.3 |

While the sample was built, DuckDB computed the expected answers on the same machines, at idle priority.

On 97 machines, `top_customers` with 6,000 maps and 200 reducers was usable after 2.0 s and exact after 16.2 s. A node with
two of its reducers was killed at 89%, which was the first estimate past 80%. The longest gap was 3.4 s.

### Eighty analysts

Each asks about twice a minute, and once a minute they all ask together. They draw on 80 different queries. Three quarters
stop once the estimate is usable; the rest let the job run on, and a fifth of those disconnect for 5 s. The *full load* adds
four exact jobs that restart as they end (two each of `top_customers` and `late_by_depot`), and 200,000 scans a second into
a continuous query. Runs last 120 s unless it says otherwise. Waits are in seconds.

| Machines | Load | Asks | Usable: median | p90 | p99 | Never | Longest gap | Slowest window |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | full | 481 | 1.19 | 16.7 | 73.5 | 3 | 23.3 | 4.4 |
| 25 | full, with three faults | 469 | 2.64 | 19.0 | never | 10 | 46.8 | 7.8 |
| 100 | full | 535 | 1.04 | 8.6 | 49.3 | 4 | 20.6 | 4.1 |
| 100 | full, with four faults | 481 | 0.89 | 5.7 | never | 5 | 16.4 | 4.4 |
| 98 | full, 60 s with two rushes, and a fault in each | 307 | 0.57 | 4.1 | 10.4 | 3 | 9.3 | 4.8 |
| 100 | full, but every job has `--every 8s` | 468 | 0.33 | 1.9 | 6.6 | 2 | 18.0 | 2.6 |
| 100 | full, 60 s, but every analyst stops | 236 | 0.36 | 2.3 | 5.1 | 0 | 8.4 | 1.9 |
| 25 | one rush, and nothing else | 80 | 1.05 | 2.6 | 4.6 | 0 | 1.6 | |
| 100 | the same | 80 | 0.48 | 1.6 | 3.1 | 0 | 1.2 | |

**The full load is more than one-core machines can finish.** At 100, 11 of the 144 jobs that ran on became exact, and no
heavy job did. About 150 jobs were running at the end. Their overdue refreshes then take time from new queries, and starve
the few queries that the sample is too small for.

| Fault | Machines | Asks that met it | Usable: median | Slowest that became usable | The struck coordinator's jobs |
| --- | --- | --- | --- | --- | --- |
| A coordinator is killed in a rush | 98 | 81 | 0.8 | 10.4 | 2.9 |
| | 25 | 93 | 4.2 | 38.7 | 3.0, 5.9 |
| A coordinator is frozen for 20 s in a rush | 97 | 88 | 1.7 | 8.5 | 5.2 |
| | 24 | 103 | 9.6 | 43.7 | 5.3, 14.3, never |
| A node is killed 3 s before a rush | 100 | 98 | 1.1 | 45.0 | |
| A node is frozen for 20 s, 3 s before a rush | 99 | 105 | 2.9 | 28.4 | never |
| A node is frozen for 20 s between rushes | 99 | 18 | 2.3 | 45.0 | |
| | 24 | 24 | 16.7 | 40.5 | 16.7 |
| A machine is destroyed | 99 | 33 | 4.3 | 28.4 | |

An ask meets a fault if it is waiting then, or comes within 5 s. The runs without faults had slowest waits
as long, so these say more about the load than about recovery. In the three runs, 64 times a job moved reducers: 19 off a node
that had exited, and 45 off a silent one. Each of those nodes had been struck.

### What it cost

| Under the full load, without faults | 25 machines | 100 |
| --- | --- | --- |
| etcd's busiest member: cores; writes a second | 0.44; 168 | 0.65; 179 |
| Requests to the store, a second | 170 | 200 |
| A store server's cores: median; busiest | 0.36; 0.45 | 0.26; 0.62 |
| The store's own metadata server: cores; MB sent a second | 0.28; 20 | 0.80; 176 |
| A node's most resident memory, with a budget of 2.5 GiB | 1.9 GiB | 2.4 GiB |

### An earlier build on 400 machines

These runs had no sample and the `in_order` layout, with 40 billion rows. `late_by_depot` alone was usable in 0.26 to 0.41 s,
and exact in 3.1 to 5.4 s. Under 80 analysts, two heavy jobs and the stream, the object store collapsed and 126 jobs failed.
With 80 analysts who all stopped early, and nothing else, the median was 1.5 s, and the p99 was 10.2 s in one run and never in
the other. The job of 6,000 maps and 200 reducers was unfinished after about 110 s. On 100 machines, with two heavy jobs and
no stream, that build's median was 4.6 s and its p90 16.6 s.

### Two hundred nodes on one machine

`make bench NAME=crowd`, on a quiet 8-core machine with 740 million rows. The wide job has 6,000 maps, 200 reducers and
50,000 keys.

| Job | First estimate s | Longest gap s | Exact s |
| --- | --- | --- | --- |
| `late_by_depot` | 0.4 | 2.9 | 3.4 |
| wide | 2.0 | 5.6 | 14.2 |
| wide, with a reducer killed at 80% | 1.7 | 5.4 | 11.7 |

In a run before it on the same build, the wide job's first use of its 20,000 connections had a gap of 19 s, and every node
lost its lease. With two million keys, the machine's 32 GB ran out. An idle node takes 0.5% of a core and 64 MB, of which
35 MB is code that all share. Just after those jobs it was 0.75% and 185 MB. Nodes now let go of their start-up code, and
two idle ones took 48 MB each; the 200 were not measured again.

### More data than memory, and a projection

One 8-core machine held 1.5 billion rows, 21 GiB, which was all that its disk allowed, with 8 GiB of memory. A job reads
only its own columns, so `late_by_depot` may have found much of them in memory.

| | Usable s | Exact s |
| --- | --- | --- |
| `late_by_depot` | 0.15, 0.07, 0.06 | 7.0, 5.4, 5.5 |
| `top_customers` | 0.29 | 18.4 |
| 80 analysts who stop, and one heavy job | median 0.24, p99 3.4 | |

**A projection, not a measurement:** 30 TB of files on 400 such machines is 3.3 times as much for each. `late_by_depot`
would then be exact in about 20 s and `top_customers` in a minute, if disks and network keep up.

## Streams

Measured on quiet virtual machines with eight AMD EPYC cores each. Scans have the ten reference columns and skewed depots.
[The journal](55-half-an-hour-and-flink.md) says what the runs found.

### 200,000 scans a second

`make bench NAME=windows` sends them by HTTP, through three Kafka brokers that sync every write, with 10 s of lateness.
A window's delay runs from its end plus the lateness until a client has it, so it includes the watermark's own. In every
run, no scan was late, and every window equalled DuckDB's over the senders' record.

| Run | Window | How many | p50 | p99 | Worst |
| --- | --- | --- | --- | --- | --- |
| **30 minutes, four machines, S3; the coordinator killed once, as a window was due** | 1 minute | 30 | 0.56 s | | 3.25 s, at the kill; all others under 2 s |
| The same run | 1 s | 1,793 | 0.61 s | 1.04 s | 4.26 s, at the kill |
| All on one machine, 9 minutes, with no huge pages | 1 s | 532 | 0.49 s | 0.88 s | 1.00 s |
| All on one machine, 17 minutes, with the cache mended | 1 s | 1,010 | 0.48 s | 0.91 s | 1.56 s |
| Eight queries, 200 s | 5 s | 8 × 39 | 0.55 s | 0.81 s | 0.83 s |
| Beside eight rushes of 80 exact queries, 200 s | 1 s | 193 | 0.56 s | 1.67 s | 1.80 s |
| Beside ten, on a later build | 1 s | 193 | 0.51 s | 1.27 s | 1.55 s |
| The coordinator killed, two runs of 60 s | 1 s | 53, 52 | 0.46, 0.50 s | | 2.79, 3.09 s |
| A broker killed for good, four machines, 100 s | 1 s | 92 | 0.64 s | | 9.72 s, as Kafka takes 9 s to notice |
| Beside four rushes, on a shared machine with a load average of over 50 | 1 s | 83 | 0.64 s | 4.25 s | 4.82 s |

In the 30 minutes, batches were acknowledged after 0.04 s (p99 0.18 s, worst 1.31 s), and the four nodes used about one
core in all. The most in each sixth of that run:

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| The largest node, MiB | 598 | 861 | 1,088 | 1,171 | 1,175 | 1,230 |
| A broker's folder, MiB | 2,426 | 3,515 | 3,980 | 3,422 | 3,803 | 3,244 |
| etcd's file, MiB | 20 | 21 | 22 | 23 | 24 | 35 |
| Firstlight's values in etcd, kB | 42 | 39 | 38 | 37 | 38 | 43 |

That etcd also held the S3 server's names. A job state was never over 354 bytes.

**Memory was not flat in that run:** a cache filled for twenty minutes. It has been mended, and the 30 minutes have not been
repeated. In the 17 minutes after, four nodes together held 1,513, 1,517, 1,587, 1,628, 1,657 and 1,769 MiB. That is still
18 MiB more a minute, where it had been 150, and the cause of the rest is not known.

### A backlog, beside Flink

`make bench NAME=flink` drains 30 million JSON messages in eight partitions into one-minute windows per depot. The two
engines take turns on one machine and one topic, and both results are checked against DuckDB's.

- **Firstlight** parses all ten columns, sequences them and writes them to the stream's Parquet table. Its CPU is its
  nodes' and etcd's.
- **Flink 2.3** runs the same query in Flink SQL, in one warm JVM, with exactly-once checkpoints each 10 s. It parses
  only the four columns that it needs, and stores only the windows.

Thousands of records per CPU-second. The first run of each, in brackets, warms it up, and is not in the ratio of the
medians.

| | Firstlight | Flink | Ratio |
| --- | --- | --- | --- |
| Four nodes, the latest build | (543) 635, 679, 698 | (255) 288, 308, 307 | **2.21** |
| Earlier builds, on another machine | (485) 546, 615, 606 | (203) 265, 281, 274 | 2.21 |
| | (469) 525, 631, 581 | (207) 249, 280, 269 | 2.16 |
| LZ4 messages | (449) 515, 551, 541 | (183) 231, 251, 251 | 2.16 |
| One node | (497) 491, 489, 541 | (164) 222, 251, 250 | 1.96 |

In the first row Firstlight took 8 to 9 s and 3.9 GiB, and Flink 15 to 16 s and 3.0 to 3.4 GiB.
