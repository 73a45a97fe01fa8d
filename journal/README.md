# The journal

One entry for each decision: the problem, the options with their numbers, what failed, and the wrong guesses. An entry
says what was true when it was written. For what is true now, see [the architecture](../docs/architecture.md). Entries
up to 69 use words that the code has since dropped: [the table below](#old-and-new-words) translates them.

Start with [the ledger](01-one-ledger.md), [the estimator](08-estimator.md) and [the fault test](12-the-fault-test.md).

[The bugs](bugs/README.md) have an index of their own, and [the audit](audit/runs.md) checks [the promises](audit/promises.md).

## The protocol

- 00 [The baseline](00-baseline.md)
- 01 [One ledger, and messages that state everything](01-one-ledger.md)
- 02 [The order of a scan, and what a chunk is](02-order-and-chunks.md)
- 04 [A metadata store that no frozen process can block](04-metadata-stores.md)
- 05 [Credits that count messages, on one connection](05-exchange.md)
- 13 [Stages are part of evaluating a cut](13-stages.md)
- 15 [Rebuilding a lost partition](15-recovery.md)
- 16 [Sending early without losing combining](16-combining.md)
- 17 [Keeping a whole process within its budget](17-memory-and-backpressure.md)
- 21 [Where the wait around a fault went](21-the-wait-around-a-fault.md)
- 35 [A job opens on only the nodes that hold its first blocks](35-the-opening.md)
- 36 [Ragged cuts against whole rounds](36-two-ways-to-cut.md)
- 37 [What broke with hundreds of nodes](37-hundreds-of-nodes.md)
- 57 [Large state: the exchange could not keep up with the maps](57-large-state.md)
- 68 [A pause during a rebuild](68-a-pause-during-a-rebuild.md)
- 90 [Busy is not failed](90-busy-is-not-failed.md)
- 91 [Takeover and failover in the protocol](91-takeover-and-failover-in-the-protocol.md)
- 96 [One placement of blocks](96-one-placement.md)
- 97 [Who hears of a job](97-who-hears-of-a-job.md)
- 98 [The full load on 25 and 100 machines](98-the-full-load-on-real-machines.md)
- 130 [One policy for overload](130-scheduling.md)
- 140 [Failures that pass](140-failures-that-pass.md)
- 141 [The archive of ended jobs](141-the-archive-of-ended-jobs.md)
- 142 [Jobs that all come through one URL](142-one-url.md)
- 143 [The end of a wide scan, and what a wide job costs](143-the-end-of-a-wide-scan.md)
- 144 [What a refresh costs](144-what-a-refresh-costs.md)
- 200 [The new policy on 400 machines](200-the-new-policy-on-400-machines.md)
- 210 [What a wide opening waits for](210-what-a-wide-opening-waits-for.md)
- 211 [Planning and stopping in a rush](211-planning-and-stopping-in-a-rush.md)
- 212 [The full load on 400 machines](212-the-full-load-on-400-machines.md)
- 213 [An etcd that stayed overloaded](213-an-etcd-that-stayed-overloaded.md)
- 300 [No slow node sets the wait](300-no-slow-node-sets-the-wait.md)
- 301 [The merged build on 400 machines](301-the-merged-build-on-400-machines.md)
- 400 [What a lost tenth of the machines made openings wait for](400-what-a-lost-tenth-waited-for.md)
- 401 [Shorter wide rounds](401-shorter-wide-rounds.md)
- 402 [The last run on 400 machines](402-the-last-run-on-400-machines.md)
- 500 [What saturated nodes cost an opening](500-what-saturated-nodes-cost.md)
- 501 [Heavy jobs on hundreds of nodes](501-heavy-jobs-on-hundreds-of-nodes.md)
- 502 [A run on 400 machines that was lost](502-openings-on-400-machines-again.md)
- 503 [The old and the new scheduling on 100 machines](503-old-and-new-on-100-machines.md)
- 310 [Asking less of etcd, and less still when it is slow](310-asking-less-of-etcd.md)
- 311 [Windows waited at their own node's gate](311-why-windows-were-late.md)
- 201 [Format 5 on a quiet machine](201-format-5-on-a-quiet-machine.md)
- 233 [The rush again, on a quiet machine](233-the-rush-again.md)
- 380 [The rush and twice the capacity, against the release](380-the-release-against-its-successor.md)
- 381 [Two full runs of the tests](381-two-full-runs-of-the-tests.md)
- 460 [What the tests waited for, and where they raced](460-what-the-tests-waited-for.md)
- 470 [One build on a quiet machine](470-one-build-on-a-quiet-machine.md)
- 530 [Five nodes on two cores](530-five-nodes-on-two-cores.md)
- 340 [Shared scans, with no common order](340-shared-scans.md)
- 341 [Sixteen-bit codes, and what a job and a chunk cost](341-codes-and-tiles.md)
- 420 [A large row group in an object store](420-large-row-groups-in-a-store.md)
- 421 [Queries that we had not tuned](421-queries-that-we-had-not-tuned.md)
- 422 [The data path against its goals](422-the-data-path-against-its-goals.md)
- 520 [Unpacking at the speed of memory, with or without AVX-512](520-unpacking-at-the-speed-of-memory.md)
- 521 [What a chunk, a refresh and a job cost](521-what-a-chunk-and-a-job-cost.md)
- 522 [More queries that we had not tuned](522-more-queries-that-we-had-not-tuned.md)
- 523 [The data path against its goals, again](523-the-data-path-against-its-goals-again.md)
- 220 [Scheduling by how long clients have waited](220-how-long-clients-have-waited.md)
- 320 [Cuts that can be answered in time](320-cuts-that-can-be-answered-in-time.md)
- 321 [Refusing before the collapse](321-refusing-before-the-collapse.md)
- 410 [Refusing by cost](410-refusing-by-cost.md)
- 510 [What 80 analysts on four cores waited for](510-what-80-analysts-waited-for.md)
- 511 [The first seconds of an overload](511-the-first-seconds-of-an-overload.md)

## SQL, state and programs

- 03 [Reading blocks](03-reading-blocks.md)
- 06 [Holding, merging and spilling state](06-runs.md)
- 07 [Aggregate state that merges to the same bits](07-aggregate-state.md)
- 09 [How much of DataFusion to use](09-sql.md)
- 14 [Users' programs: trust them with as little as possible](14-programs-and-output.md)
- 19 [Cutting SQL into stages](19-sql-stages.md)
- 600 [Where rows go that may go anywhere](600-where-free-rows-go.md)
- 690 [Digests for SQL](690-digests-for-sql.md)
- 691 [A node that alone cannot write](691-a-node-that-alone-cannot-write.md)
- 692 [What a pipeline hides](692-what-a-pipeline-hides.md)
- 693 [Fencing an output's markers](693-fencing-an-outputs-markers.md)
- 22 [What did not fit: hot keys, large answers and percentiles](22-what-did-not-fit.md)
- 60 [An allow-list of syntax, and names that keep their meaning](60-allowed-syntax.md)
- 66 [Containing a greedy query](66-containing-a-query.md)
- 67 [A query that ends one node must not end the next](67-poison-queries.md)
- 101 [Values as people write them](101-values-as-people-write-them.md)
- 102 [One rule for a CSV header](102-one-rule-for-a-header.md)
- 104 [Editions of SQL](104-editions-of-sql.md)
- 250 [Everyday SQL: ordered aggregates, forms and time zones](250-everyday-sql.md)
- 251 [One binder](251-one-binder.md)
- 109 [Watching users' commands](109-watching-users-commands.md)
- 151 [The packed cache](151-the-packed-cache.md)
- 152 [A node near its budget](152-a-node-near-its-budget.md)
- 160 [Large state for less CPU](160-large-state-for-less.md)
- 230 [What early answers add to a scan, and the scan's kernels](230-what-early-answers-add.md)
- 231 [Large state: ranks in place of sorting](231-ranks-in-place-of-sorting.md)
- 232 [The allocator's cache misses and page faults](232-the-allocators-misses.md)
- 330 [A top k's sampled rows travel as rows](330-sparse-pages.md)
- 331 [A refresh from the keys that changed](331-refreshing-from-changes.md)
- 332 [Large state's CPU: what a lasting table would gain](332-large-state-a-third-time.md)
- 630 [No circle of waits](630-no-circle-of-waits.md)
- 631 [Who pays for a shortage of memory](631-who-pays-for-a-shortage.md)

## Estimates, and the wait for one

- 08 [The estimator](08-estimator.md)
- 74 [Building a table's sample](74-building-the-sample.md)
- 75 [Estimates from rows, and the handover to blocks](75-estimates-from-rows.md)
- 77 [Pacing a job by its answers](77-pacing-a-job-by-its-answers.md)
- 78 [Where a job opens](78-where-a-job-opens.md)
- 79 [Intervals for percentiles, the handover attacked, and what the estimator can lose](79-percentiles-and-the-handover.md)
- 80 [Saying what is not known](80-saying-what-is-not-known.md)
- 81 [The sample in stages, in joins that repeat rows, and in users' programs](81-samples-in-stages.md)
- 82 [Scaling each branch of a UNION ALL](82-union-all.md)
- 83 [Sampling by a column](83-sampling-by-a-column.md)
- 84 [A denser sample, and a cheaper build](84-a-denser-and-cheaper-sample.md)
- 85 [The level of extreme rows](85-the-level-of-extreme-rows.md)
- 86 [A sample that covers files, not block numbers](86-segments-of-a-sample.md)
- 87 [Estimates while a sample lacks some files](87-files-that-a-sample-lacks.md)
- 92 [Two ways to finish, and what coverage counts](92-two-ways-to-finish.md)
- 93 [Where a rush's time goes, once there is a sample](93-the-cost-of-a-rush.md)
- 94 [Short work first](94-short-work-first.md)
- 95 [What shared scans could save](95-shared-scans.md)
- 18 [The p99 wait for a usable estimate](18-scheduling.md)
- 40 [Keeping Parquet's dictionaries](40-coded-columns.md)
- 41 [What fresh memory costs](41-fresh-memory.md)
- 59 [Reading the extreme blocks first](59-the-take-all-stratum.md)
- 103 [Estimates that mislead](103-estimates-that-mislead.md)
- 150 [The cost of a usable estimate](150-the-cost-of-a-usable-estimate.md)
- 170 [Narrowing all the way](170-narrowing.md)
- 171 [A deeper sample](171-a-deeper-sample.md)
- 172 [Intervals for values of several groups](172-replicates.md)
- 173 [Minima and maxima, and what has no interval yet](173-what-has-no-interval-yet.md)
- 240 [Candidates for extreme rows, spread over all reducers](240-spreading-the-candidates.md)
- 241 [Samples of ids, beside the sample of rows](241-samples-of-ids.md)
- 242 [The blocks that an id is in](242-lists-of-blocks.md)
- 243 [Joined aggregates](243-joined-aggregates.md)
- 244 [The neediest blocks first](244-the-neediest-blocks-first.md)
- 350 [A census of the keys, for a table with no sample](350-a-census-of-the-keys.md)
- 351 [More kinds of interval, and more that narrow](351-more-kinds-of-interval.md)
- 352 [Rows until usable: still unmeasured](352-rows-until-usable.md)
- 430 [Estimates, as a new user](430-estimates-as-a-new-user.md)

## Streams and windows

- 23 [Silence is confirmed through the log, by a clock that no one node sets](23-logs-and-sequencers.md)
- 24 [Old chunks are read from the table, not from the log](24-the-table-is-the-history.md)
- 25 [Parse each record once; the drain still misses its goal](25-what-a-record-costs.md)
- 26 [A continuous job is a batch job whose end moves](26-a-job-whose-end-moves.md)
- 27 [Run the whole program once for each window](27-once-for-each-window.md)
- 55 [Half an hour of scans, and Flink beside us](55-half-an-hour-and-flink.md)
- 64 [What a stream may believe: timestamps, topic names, keys, query names and silence](64-what-a-stream-may-believe.md)
- 69 [Ingest under overload](69-ingest-under-overload.md)
- 105 [A stream of old records waits as long as they were old](105-a-pause-is-not-an-end.md)
- 106 [Unknown keys go in a hidden column, which a table has only for a query that names it](106-keys-that-are-not-columns.md)
- 107 [A topic's history is surveyed first, and windows' numbers are reserved ahead](107-what-a-stream-must-remember.md)
- 270 [A stream changes by revisions, and each decision names its own](270-revisions-of-a-stream.md)
- 271 [Retention drops whole parts, by when they were stored](271-retention.md)
- 272 [Real messages: numbers as times, nested JSON, and Avro by way of JSON](272-real-messages.md)
- 273 [Resuming a stream that has halted](273-resuming.md)
- 274 [OAuth for Kafka without libcurl, and the group that needs no rights](274-kafka-logins.md)
- 280 [Alerts that fire: empty windows, earlier windows and local days](280-alerts.md)
- 281 [Sinks are readers with a cursor](281-sinks.md)
- 282 [Two builds in one cluster, and never in one job](282-rolling-upgrades.md)
- 312 [A job that outlives its build has a successor](312-starting-a-job-again.md)
- 313 [Retention counts only time that was seen to pass](313-retention-by-witnessed-time.md)
- 314 [A million scans a second on one machine](314-a-million-scans-a-second.md)
- 450 [What grew under a million scans a second](450-what-grew-in-the-soak.md)
- 451 [A cluster's first stream waited for cold brokers of one core](451-why-a-first-stream-was-slow.md)
- 452 [What a drained record costs](452-what-a-drained-record-costs.md)
- 453 [Halts and resumptions in the simulator](453-simulating-resumptions.md)
- 550 [The soak alone, and a sample that keeps up](550-a-sample-that-keeps-up.md)
- 551 [Halts, new partitions and restarts under faults](551-halts-growth-and-restarts-under-faults.md)
- 552 [The drain again, and streams against their goals](552-streams-against-their-goals.md)
- 610 [A log that goes back](610-a-log-that-goes-back.md)
- 611 [Resends across new columns](611-resends-across-new-columns.md)
- 612 [How far a pause takes a load's watermark](612-the-end-of-a-load.md)
- 655 [What a window may claim](655-what-a-window-may-claim.md)
- 650 [Room for what estimates lack](650-room-for-what-estimates-lack.md)

## Stores and operations

- 29 [Reading and writing object stores](29-object-stores.md)
- 30 [A table of 200,000 files](30-very-many-files.md)
- 31 [Tokens, TLS and the nodes' secret](31-tokens-and-tls.md)
- 32 [Keeping jobs from secrets, and what fuzzing found](32-containment-and-fuzzing.md)
- 33 [Ray, and nodes that come and go](33-ray-and-turnover.md)
- 34 [Collecting garbage with no locks](34-collection.md)
- 62 [Tables that gave wrong answers](62-tables-that-lie.md)
- 63 [Tying the shared store to its etcd](63-tying-the-stores.md)
- 88 [One gate before each outside service](88-one-gate.md)
- 89 [A warm query needs no store](89-a-warm-query-needs-no-store.md)
- 108 [Wrong Parquet bounds](108-wrong-parquet-bounds.md)
- 660 [The values of lakes and text files](660-values-of-lakes-and-text.md)
- 110 [Stored records name their format](110-versioned-records.md)
- 111 [Old stream files are sealed by a file beside them](111-sealing-old-files.md)
- 112 [The log and each node's memory witness a restore](112-witnesses-of-a-restore.md)
- 115 [Following a folder](115-following-a-folder.md)
- 116 [A table keeps its options](116-a-table-keeps-its-options.md)
- 117 [Naming blocks](117-naming-blocks.md)
- 118 [A plan of bounded size](118-a-plan-of-bounded-size.md)
- 122 [Drift between files, globs, and odd buckets](122-drift-globs-and-odd-buckets.md)
- 180 [Index parts](180-index-parts.md)
- 181 [Planning by ranges and zones](181-planning-by-ranges-and-zones.md)
- 370 [What a large table's indexes take](370-what-a-large-index-takes.md)
- 185 [Reading a table through its log](185-reading-through-a-log.md)
- 186 [What the lakes' libraries cost, and how little of them is used](186-the-lakes-libraries.md)
- 187 [History and a live stream](187-history-and-a-live-stream.md)
- 188 [What the bytes can tell of a compaction, and of a commit](188-what-the-bytes-can-tell.md)
- 601 [Choosing a folder's files together](601-choosing-a-folders-files-together.md)
- 695 [Asking about doubtful files](695-asking-about-doubtful-files.md)
- 696 [Compactions that nobody saw start](696-compactions-that-nobody-saw-start.md)

## Clients

- 50 [The web page](50-the-web-page.md)
- 51 [PostgreSQL's protocol](51-postgres.md)
- 52 [The shell, and the API's description](52-shell-and-openapi.md)
- 53 [The Python package](53-the-python-package.md)
- 65 [Results stay Arrow until the edge](65-results-stay-arrow.md)
- 190 [A client without the engine](190-a-client-without-the-engine.md)
- 191 [Tools on the PostgreSQL port](191-tools-on-the-postgres-port.md)
- 192 [Estimates for dashboards](192-estimates-for-dashboards.md)
- 193 [The page for a working day](193-the-page-for-a-working-day.md)
- 194 [What the interfaces cost](194-what-the-interfaces-cost.md)
- 372 [A million rows again](372-a-million-rows-again.md)
- 431 [A merge on all threads, and the page's last faults](431-a-merge-on-all-threads.md)
- 260 [Views and saved tables](260-views-and-saved-tables.md)
- 620 [A saved table is a sealed list of files](620-sealed-tables.md)
- 680 [The shared store checks its own writes and absences](680-one-durable-write.md)
- 681 [What a restore of both stores forgets](681-what-a-restore-forgets.md)
- 682 [What outlives etcd](682-what-outlives-etcd.md)
- 621 [One outcome for a change to the catalog](621-one-outcome-for-a-change.md)
- 371 [Uploads that lose nothing, and dropped tables that stay bounded](371-uploads-and-dropped-tables.md)
- 261 [Skipping blocks through subqueries](261-skipping-through-subqueries.md)
- 360 [Joins by cost](360-joins-by-cost.md)
- 361 [Threads that help](361-threads-that-help.md)
- 362 [Windows and sorts](362-windows-and-sorts.md)
- 363 [Limiting the planner by work](363-limiting-the-planner-by-work.md)
- 440 [One planner](440-one-planner.md)
- 441 [Binding once](441-binding-once.md)
- 442 [Four slow queries](442-four-slow-queries.md)
- 540 [The last retry, and the size of the front end](540-the-last-retry.md)
- 541 [The slowest queries again, and where the SQL goals stand](541-the-slowest-queries-again.md)
- 640 [One order for a window's peers](640-one-order-for-peers.md)
- 641 [Conversions that nobody wrote](641-conversions-that-nobody-wrote.md)
- 700 [Typing parameters when they are bound](700-typing-parameters-when-they-are-bound.md)
- 701 [Guards](701-guards.md)
- 702 [A list of every function and rule](702-a-list-of-every-function.md)

## Tests and audits

- 11 [The simulator, and what it found](11-the-simulator.md)
- 12 [The fault test, and what it found](12-the-fault-test.md)
- 20 [Random queries](20-random-queries.md)
- 28 [Testing windows](28-testing-windows.md)
- 54 [A second audit: streams under faults](54-the-audit.md)
- 99 [An audit of samples under faults](99-an-audit-of-samples-under-faults.md)
- 58 [A newcomer's machine, and wrong things](58-a-newcomers-machine.md)
- 56 [Real machines, and their power cut](56-real-machines.md)
- 61 [DuckDB's and SQLite's sqllogictest suites](61-sqllogictest-suites.md)
- 120 [Measurements of the builds up to `96875c7`](120-earlier-measurements.md)

## The shape of the code

- 70 [Who owns what in a node](70-who-owns-what-in-a-node.md)
- 71 [The coordinator's parts](71-the-coordinators-parts.md)
- 72 [Libraries for retries and etcd](72-libraries-for-retries-and-etcd.md)
- 73 [A newcomer reads the code](73-a-newcomer-reads-the-code.md)
- 76 [What the fixes and the reshaping cost](76-what-the-reshaping-cost.md)
- 100 [The build, typed failures, and the order of the tests](100-the-build.md)
- 121 [Every change up to `0d75ffb4`](121-changes-up-to-0d75ffb4.md)

## Old and new words

The code and the guides now use the field's term wherever there is one, and [the
glossary](../docs/architecture.md#glossary) has the rest. Old entries are left as they were written, so they also name
files that have since moved, and targets such as `make bench-faults`, which is now `make bench NAME=faults`.

| In old entries | Now |
| --- | --- |
| ledger | job state |
| orders | assignment |
| shift | map task |
| home | reducer, reduce task, or its node |
| yield, share, listing | partial result |
| edition | stage output |
| wiring (of stages) | stage graph |
| heir; adoption | successor; takeover |
| race | speculative run |
| dawdler, laggard, obstacle | straggler |
| refill | recompute |
| keeper | holder of shuffle data |
| kept runs | retained runs |
| setback, mishap | task failure |
| shun | exclude |
| patience; excuses | timeout; backoff |
| deal | assign |
| the opening | ramp-up |
| terms | job spec |
| reach | coverage |
| courier | shuffle thread |
| errand; lane | task; priority |
| pile | run set |
| space | run store |
| shelf | result spill |
| coded | dictionary-encoded |
| sieve, mesh | scan filter |
| shortlist, contest | top-k |
| glimpse, pilot | planning sample |
| clue | block statistics |
| incident | anomaly |
| luck | selection bias |
| rough; settled | imprecise; usable |
| milestone | target frontier |
| course | window progress |
| harvest | emit windows |
| steward | window driver |
| veil | masking secrets |
| lineage (of the stores) | rollback detection |
| collection, sweep; remains, leftovers | garbage collection; garbage |

[What the first fixes of `6bb287f8` cost](670-what-the-first-fixes-cost.md) compares the two builds.

[Clocks that cannot keep a record out of its window](685-clocks-that-cannot-lose-a-record.md), and [whose key it is, and for how long](686-whose-key-and-for-how-long.md), are about ingest.

[What the root fixes cost](720-what-the-root-fixes-cost.md) repeats the comparison with `6bb287f8`.

## Growing the system, after `3d0ee349`

- [Two attempts that did not land, and what they measured](790-attempts-that-did-not-land.md)
- [Faults of the page](791-faults-of-the-page.md)
- [Cells](800-cells.md)
- [Fewer trips to etcd, and refusing many users](801-trips-and-refusals.md)
- [Admitting jobs by their work, and not four at a time](810-admitting-by-work.md)
- [A profile for every job](820-a-profile-for-every-job.md)
- [A table of ended jobs](821-a-table-of-ended-jobs.md)
- [Where the time went on 400 machines, before this round](830-where-the-time-went-before.md)
- [A benchmark of the day](831-a-benchmark-of-the-day.md)
- [The day on 400 machines, before and after this round](832-the-day-on-400-machines.md)
- [The day on 400 machines, again](833-the-day-on-400-machines-again.md)
- [An exact answer has all that came before its submit](840-current-exact-answers.md)
- [Only the owner knows whether files are a compaction](841-only-the-owner-knows-a-compaction.md)
- [Writing blocks to HDFS](842-writing-blocks-to-hdfs.md)
- [A verdict needs a bound](850-a-verdict-needs-a-bound.md)
- [What a continuous query cannot follow](851-what-a-continuous-query-cannot-follow.md)
- [Estimates only where they are marked](852-estimates-only-where-they-are-marked.md)
- [Refreshes that merge nothing](860-refreshes-that-merge-nothing.md)
- [Three cliffs of the planner](861-three-cliffs-of-the-planner.md)
- [Scans that read less](870-scans-that-read-less.md)
- [Packing after the first read](871-packing-after-the-first-read.md)
- [Cliffs](872-cliffs.md)
- [Asking for a table's check by a call](900-checks-by-a-call.md)
- [Where the new features meet](960-where-the-new-features-meet.md)
- [Work that is only in the history](792-work-that-is-only-in-the-history.md)
