# 16. Sending early without losing combining

A key that is sent twice by one node crosses the network twice. `top_customers` has two million keys that recur all
through the log, so early answers could multiply its shuffle. The limit is 1.25 times the bytes of `--blocking`, at 15
maps a node.

Three policies were built. Commit e8b3ce4 has the switch (`FIRSTLIGHT_TRIAL`); the two that lost were then removed.

- **Taking turns:** when chunks are large, a refresh collects from one shift in eight, those that hold the most.
- **Every node** sends at every refresh.
- **Every chunk** is sent alone, as the Hadoop Online Prototype does.

Each figure is one run on 600 million rows. The machine was shared and overloaded (load 120 to 140 on 32 cores), which
is what slowed the jobs; `--every` was 10 to 50 ms, and 1 s for the last row. Bytes are exact for that run.

| Policy | 4 nodes: refreshes, MB, ratio | 16 nodes: refreshes, MB, ratio |
| --- | --- | --- |
| `--blocking` | 0, 532, 1 | 0, 933, 1 |
| **Taking turns** | 33, 381, **0.72** and 47, 471, **0.89** | 66, 647, **0.69** |
| Every node | 85, 791, 1.49 | 106, 1,122, 1.20 |
| Every chunk | 9, 2,026, 3.81 | 11, 2,079, 2.23 |

In every run each refresh had more coverage than the last. The refreshes differ, so the rows are not like for like:
every node sending is quicker to refresh, since its parcels are smaller.

Smaller tables, taking turns:

| Rows | 4 nodes: refreshes, ratio | 16 nodes: refreshes, ratio |
| --- | --- | --- |
| 120 million | 17, 0.68 | 31, 0.70 |
| 24 million | 2, 0.90 and 10, 0.97 | 3, 1.18 and 10, 1.08 |
| 4.8 million | 2, **2.13** and 4, **2.18** | 2, **2.37** and 5, **2.40** |
| 1 million | 1, **2.66** | 1, **2.66** |

Wrong guess: that small tables would be the easy case. With one block a map, `--blocking` combines nothing, and early
answers did send fewer *rows* (8 million against 9). But early chunks also carry their observations, so they sent more bytes.
Below about 20 million rows those are much of the table, and **the limit is not met**: 16 MB become 35.

Nothing bounds the number of sends. From 33 to 47 refreshes on four nodes the ratio rose by 0.17, so somewhere near 80
refreshes it would pass 1.25. A refresh within 10 s comes first.

`make bench-limits ARGS=combining` repeats this with rival jobs in place of the overload.

A reviewer notes that the test in `make test` is **looser** than the limit: it has a table of its own, of a size that passes,
and needs only one refresh. Only the benchmark runs `top_customers` with 40.

On a quiet 8-core machine, at `6e5cd19`, with rival jobs (refreshes, ratio): at 600 million rows, 106 and 1.01 on four
nodes and 41 and 0.62 on sixteen; at 120 million, 41 and 0.82, and 45 and 0.75; at 24 million, 21 and 1.11, and 26 and
0.97. So the guess above, that 80 refreshes would pass the limit, was too gloomy.
