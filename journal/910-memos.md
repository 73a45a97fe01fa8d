# 910. Memos of chunks and of answers

Twenty identical queries at once each mapped all 1,039 chunks of 100 million rows, for 388 ms of CPU each, and four viewers of one exact dashboard had 43% of their
queries refused. [The guide](../docs/reuse.md) says what is now meant to happen.

**This has been compiled, and never run.** The machine was needed for the full suite before the first build ended. No figure here was measured on it, and what the guide
says is the design's intent.

| Done | Not done |
| --- | --- |
| `cargo build --release --workspace --bins`, with no warning; `cargo fmt`; `ruff`; the page's bundle | clippy, mypy and `tsc`. Rust's tests were not even compiled, though four of their files were touched, and `memos.rs` has three new tests. |
| `tests/sql/test_reuse.py`, `test_reuse_histories.py` and `make bench NAME=reuse` are written | None has run, nor has any older test. Expect mistakes in the tests themselves. |
| | The row for `reuse` in `docs/settings.md` was written by hand. Nobody else has attacked the names. |

## The options

| Option | Verdict |
| --- | --- |
| **A memo for each chunk, looked up inside `map`** | Chosen. The protocol, labels, estimates and receipts cannot tell. Growth, expiry, other ranges and other `HAVING`s need no code. A repeat still schedules and merges every chunk, and makes its estimates. |
| **The exact answer, put into the plan of a job with no chunks** | Chosen. Each caller has an ordinary job, with its own floor, cancel, rights and check of the sources, and a successor needs only the plan. It adds up to `--inline-results` to a plan, so it obeys the quota's rule for inline results. |
| A memo for a run of chunks | Not built. A parcel is a prefix of each map, in an order that the seed decides, so no two jobs have the same runs. |
| A tree of merges, remembered for each parcel's set of memos | Not built. Refreshes cut a first run's parcels at random, so only a third run would gain, and a parcel would hold all its pages unmerged. |
| Name an answer by its text | Not built. `may_read_the_clock` is a guess from words. The optimised plan holds `now()` as a constant, so its name is right by construction, at the cost of optimising each time. |
| A plan that points at the earlier job's result | Not built. That result may expire before a successor needs it. |
| Wait for a chunk that another thread is mapping | Not built. It would idle a compute thread on one that may be preempted. So identical running jobs share only finished chunks, and in step they may map one on every thread. |

## What is in a name

| Of | It holds |
| --- | --- |
| a plan, or one operator | its `Hash` and its `Debug`, its subqueries' `Debug`, its literals' types, and its tables' versions |
| a mapper | the operators after the scan's filter, up to the aggregate; the state's layout; the zone and the edition; the table's options, columns and log schema |
| a block | its file's identity, its range and its dialect; the conditions that its statistics do not prove; what the sample takes from it; what it observes |
| a sample's block | its segment and place; which of its rows are gone or not needed; the conditions left |

Memos never leave the process, so the build needs no place. A hit checks its local file as a read of cached columns does.

- **Neither `Hash` nor `Debug` is trusted alone.** Both are written by hand in places, in DataFusion and here, and may leave out a subquery or part of a value.
- **The zone is named apart**, since `series_in` captures it and does not say so in its function's name. The other kernels were looked over for such captures, not tested.
- **With no sample, the seed decides which blocks are observed.** So the page is now made unobserved, and `observed_as` adds the observation. **That also changes jobs that reuse nothing.**
  A census is still taken anew.
- **Random groups follow from a block's id.** So a query that needs them, or a table sampled by key, loses its memos when an expiry renumbers blocks.

## Keeping the suite as strict

Many tests repeat a costly query, and count its chunks, reads or cache hits. Turning reuse off for them would leave it untested. So under pytest nodes have `--reuse check`:
they look memos up and keep them, compute everything all the same, and fail the job if the two differ. Pause points need no exception. The shared clusters have 1 GiB, so
memos begin above 512 MiB, where columns begin above 1 GiB.

## What the first runs must watch

1. Run the two new files, then `tests/sql`, and only then the rest. Until they pass, this must not be released: it is on by default.
2. **"differs from its memo"** in any log. A chunk is compared bit for bit, with its observations. If only rounded moments differ, the comparison is too strict. Anything else is a hole in a name.
3. Too few hits in the new tests. `Debug` may print something that varies, such as a place in the text, which would cost only reuse.
4. Estimates from blocks (`test_estimates.py`, `test_census.py`, and the `early` and `repeatable` tests of `sql`), for `observed_as`.
5. Tests of memory on nodes of over 512 MiB, whose heaps now keep memos.
6. `test_openapi.py`, the PostgreSQL port's lists of settings, and the upgrades. `Options`, `Plan` and `Usage` gained fields of format 7, and a resent request must keep its digest.
7. `tests/audit` drops `FIRSTLIGHT_` variables, so its nodes really reuse, as does a cluster that `bench day` is pointed at. Give those `--reuse off` or `check`.

## What stands in the way

These are calculated, and `make bench NAME=reuse` is to replace them.

- **A tenth of the CPU after growth or an expiry will probably be missed.** An opening took 70 to 115 ms, of which about a third was mapping, against 394 to 550 ms for the
  whole query. The rest stays, and merging a thousand pages adds to it. The next step is to keep a finished job's merged state with the names of its blocks, and plan only the others.
- **A hundred viewers are 500 jobs a second**, or 8 ms of four cores for each, with its planning and its writes. Each node also computes each new version's answer for itself.
- **The cost to a query that nobody repeats is unknown.** It names two plans and each block, and keeps its pages in fresh memory. If that passes 5%, keep pages only from a fragment's second job.
- Memos are not on disk, and are not weighed by the time that they save. Staged queries and large top-k's have only answers. No test takes over a job whose answer is known.
