# The baseline

Commit `267d509` is the first that does the main job from start to finish. Later versions are measured against it:

```sh
git worktree add ../baseline 267d509 && (cd ../baseline && cargo build --release)
make bench rush ARGS="--binary ../baseline/target/release/firstlight"
```

600 million newly generated rows in the page cache; four nodes on one quiet 32-core AMD EPYC machine; 2027-01-04. Three
runs, each on a new cluster: the median, and the worst in brackets. Every answer equalled DuckDB 2.0.0's.

| Query | First s | Usable s | Exact s | DuckDB s | CPU s | Peak MB | Shuffle MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `late_by_depot` | 0.033 (0.035) | 0.073 (0.078) | 0.74 (0.75) | 0.60 | 21 | 1,078 | 1.6 |
| `late_by_region_day` | 0.035 (0.045) | 0.059 (0.060) | 0.85 (0.86) | 0.75 | 25 | 1,085 | 0.5 |
| `storm_week` | 0.083 (0.083) | 0.134 (0.139) | 0.45 (0.48) | 0.36 | 13 | 1,300 | 9.0 |
| `top_customers` | 0.093 (1.120) | 1.137 (1.172) | 2.68 (3.49) | 2.36 | 81 | 9,623 | 172 |
| `customers_by_depot` | 0.082 (0.085) | no intervals | 1.69 (1.77) | 4.09 | 47 | 15,454 | 128 |
| `transit_by_service` | 1.185 (1.279) | no intervals | 18.0 (19.8) | 14.7 | 536 | 63,581 | 9,430 |

Peak memory is the worst of the three, over all four nodes, and includes what the query before left with the allocator.

| 80 different queries at once | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Wait for a usable estimate, p99 (of 80, the slowest) | 13.7 s | 8.2 s | 10.9 s |
| The same, median | 1.34 s | 1.26 s | 1.29 s |
| The last exact answer | 39.8 s | 38.9 s | 34.8 s |
| DuckDB, one after another | 31.5 s | 31.6 s | 28.8 s |

[18-scheduling.md](18-scheduling.md) says why the p99 was ten times the median, and what was done about it.
