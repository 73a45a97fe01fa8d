# 523. The data path against its goals, again

**The peers were not run on the build of [520](520-unpacking-at-the-speed-of-memory.md) to [522](522-more-queries-that-we-had-not-tuned.md)**, so no miss of [470](470-one-build-on-a-quiet-machine.md) is shown to be closed.
The six planned parts stand as in [422](422-the-data-path-against-its-goals.md), which has the earlier attempts.

| CPU over the best peer's | Goal | Last measured: scans; orders | The profile here | The latest attempts |
| --- | --- | --- | --- | --- |
| To a usable estimate, ns a row | 15 | **21; 27** | Scans, before: planning about 38%, mapping 23%, the metadata 17%, other network threads 16% | Planning once; fewer calls for a write |
| 80 queries, warm | 0.4 | **0.53; 0.76** | Orders: grouping and sums 19%, the scan 15%, retiring 6%, expressions 5%, merges 5%, network threads 20% | Fused unpacking; reused buffers |
| The same on 4 GiB | 0.25 | **0.31; 0.44** | Not profiled | The same; packing with no division |
| The main query, warm | 0.25 | **0.47; 0.89** | Scans: the scan 29%, grouping 11%, merges 10%, the comparison 6%, network threads 12% | The same; comparing by strips |
| The main query, cold | 0.9 | **1.18; 1.02** | Scans, before: zstd 48%, the library's dictionary decoder 7%, the filter 9% | Selecting with no copy; AVX2 kernels |
| `top_customers` | 0.6 | **0.64** | Before: merges about 45%, finding groups 21% | Reused buffers only |
| `customers_by_depot` | 0.6 | **0.77** | Distinct pairs 19%, merges 28%, ranking keys 14% | Listing only sampled keys |
| `transit_by_service` | 0.6 | **0.78** | Merges 58%, with page faults in the first try; mapping 28% | Aggregating pages together, for a third less CPU |
| Over `--blocking` | 1.15 | **1.30; 1.25** | Orders: retiring 6%, the sample 4%, estimates 4%, and the cuts' writes | Selecting retired rows with no copy |
| The cache's bytes a row | 18 | 14.8; 15.1 | Met | |
| After a large job, over warm | 1.2 | 0.86 | Met | |

## What is left to the roofline

The scans' main query reads about 5 bytes a row. A core here streams 38 GB a second, so that is 0.13 ns. The query takes about 2.2, of which unpacking is 0.4.
The rest is mostly paid for each chunk of 120,000 rows, and for each job. Larger chunks would spread it, but would coarsen scheduling and cuts. A cold read cannot fall below its zstd, which is half of it.

## Against the release, in turn

CPU seconds, as the median and range of three, with AVX-512, at a load of about 90. Both builds were incremental, and the new one has other changes too.

| | `090a2f66` | New |
| --- | --- | --- |
| 80 queries on the scans | 12.2 (11.9 to 13.6) | **12.6** (12.0 to 12.9) |
| `top_customers` | 1.64 (1.44 to 1.66) | **1.68** (1.52 to 2.15) |
| `customers_by_depot` | 1.88 (1.77 to 2.00) | 1.81 (1.57 to 4.03) |
| 80 queries on the orders | 5.5 (5.2 to 5.7) | 4.9 (4.5 to 4.9) |
| 80 on the scans, to a usable estimate | 1.53 (1.50 to 1.55) | 1.31 (1.27 to 1.37) |
| Four main queries on the scans | 0.73 (0.68 to 0.81) | 0.60 (0.58 to 0.68) |
| Ten on the orders | 1.08 (1.02 to 1.14) | 0.94 (0.89 to 1.00) |

An earlier series, with only 520 and the changes to refreshes, had the first row fall from 15.0 to 13.5.
