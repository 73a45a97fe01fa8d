# The journal

One entry for each decision: the problem, the options with their numbers, what failed, and the wrong guesses. An entry says
what was true when it was written. For what is true now, see [the architecture](../docs/architecture.md).

Start with [the ledger](01-one-ledger.md), [the estimator](08-estimator.md) and [the fault test](12-the-fault-test.md).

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

## SQL, state and programs

- 03 [Reading blocks](03-reading-blocks.md)
- 06 [Holding, merging and spilling state](06-runs.md)
- 07 [Aggregate state that merges to the same bits](07-aggregate-state.md)
- 09 [How much of DataFusion to use](09-sql.md)
- 14 [Users' programs: trust them with as little as possible](14-programs-and-output.md)
- 19 [Cutting SQL into stages](19-sql-stages.md)
- 22 [What did not fit: hot keys, large answers and percentiles](22-what-did-not-fit.md)

## Estimates, and the wait for one

- 08 [The estimator](08-estimator.md)
- 18 [The p99 wait for a usable estimate](18-scheduling.md)
- 40 [Keeping Parquet's dictionaries](40-coded-columns.md)
- 41 [What fresh memory costs](41-fresh-memory.md)

## Streams and windows

- 23 [Silence is confirmed through the log, by a clock that no one node sets](23-logs-and-sequencers.md)
- 24 [Old chunks are read from the table, not from the log](24-the-table-is-the-history.md)
- 25 [Parse each record once; the drain still misses its goal](25-what-a-record-costs.md)
- 26 [A continuous job is a batch job whose end moves](26-a-job-whose-end-moves.md)
- 27 [Run the whole program once for each window](27-once-for-each-window.md)
- 55 [Half an hour of scans, and Flink beside us](55-half-an-hour-and-flink.md)

## Stores and operations

- 29 [Reading and writing object stores](29-object-stores.md)
- 30 [A table of 200,000 files](30-very-many-files.md)
- 31 [Tokens, TLS and the nodes' secret](31-tokens-and-tls.md)
- 32 [Keeping jobs from secrets, and what fuzzing found](32-containment-and-fuzzing.md)
- 33 [Ray, and nodes that come and go](33-ray-and-turnover.md)
- 34 [Collecting garbage with no locks](34-collection.md)

## Clients

- 50 [The web page](50-the-web-page.md)
- 51 [PostgreSQL's protocol](51-postgres.md)
- 52 [The shell, and the API's description](52-shell-and-openapi.md)
- 53 [The Python package](53-the-python-package.md)

## Tests and audits

- 11 [The simulator, and what it found](11-the-simulator.md)
- 12 [The fault test, and what it found](12-the-fault-test.md)
- 20 [Random queries](20-random-queries.md)
- 28 [Testing windows](28-testing-windows.md)
- 54 [A second audit: streams under faults](54-the-audit.md)
- 58 [A newcomer's machine, and wrong things](58-a-newcomers-machine.md)
- 56 [Real machines, and their power cut](56-real-machines.md)
