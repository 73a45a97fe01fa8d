# Every change up to `0d75ffb4`

The changelog as it stood at that commit. It now keeps only what users notice and must do.

## Fixes since 96875c7

[The journal](bugs/README.md) lists every bug, with what its fix cost. These are the changes that a user may notice or
must act on.

### What you must do

1. **Stop every node, and start this build on the same etcd and store.** A cluster that 96875c7 stopped cleanly carries over, with
   its streams and continuous queries. **It cannot go back.**
2. **Add your tables again.** Until then they lack the fixes under [Tables](#tables), a sum or mean of their floats may have no
   interval, and queries fail on a column whose type was inferred wrongly. Give a text table another `--sample-seed`, since a sample
   that an older build made gives no bounds. Ambiguous CSV now needs `--header`, `--delimiter` or `--quoting`.
3. **Set `message.timestamp.type=LogAppendTime` on the `firstlight.*` topics of existing streams**, with `kafka-configs.sh --alter`.
   Otherwise Kafka refuses a node whose clock is over an hour fast. New streams' topics have it.
4. **Make readers of windows expect an `error` and no `rows`**, and senders split a batch that gets 413. The command and Python do both.
5. **Check your SQL** for `$1` in `regexp_replace` (write `\1`), `extract(hour FROM a - b)` meant as all the hours (write
   `epoch(a - b) / 3600`), casts between numbers and times, and on the PostgreSQL port a backslash in `LIKE` (double it).
6. **Check your programs.** Start a background process with `> /dev/null 2>&1`, and do without `sudo`. An `--output` into a table's
   folder needs an `--allow-output` that names that folder itself.
7. If you have a long `--retention`, raise the new quotas `--kept-answers` and `--kept-records`.

### Formats and protocols

The stored format is still 4: this build reads all that 96875c7 stored, but not the other way round.

| Where | Change |
| --- | --- |
| The metadata store | A plan has more fields, among them its columns and a digest. A job state's map tasks may share a list. There are records of each user's quotas, and two new kinds of halt. |
| The shared store | New folders, which running jobs need: `queries/` for texts of over 8 KiB, `rows/` for large results (compressed), `joined/`, `pinned-indexes/` and `sound-inputs/`. `clocks/` is for checking a lone node's clock. A name in `heartbeats/` may end in `.again`. The plan of a job's receipts is stored with the job. |
| Tables | An index has encoding 5, and a sample's index has further fields. The old ones are still read. |
| Streams | New files of a stream's table have checksums, and the number of their first row, by which an accepted old copy of the store gives back its newest records. Pages of decisions are stored twice, and each partition's state is copied to the shared store. A logged batch with a key is one byte longer. The log may hold notices, which are batches with no lines. After an accepted loss, a manifest may list gaps. |
| Between nodes | Messages have new fields. Two builds never share a cluster. |
| Routes | `GET /v1/streams/NAME/columns`, which an ingest token may read, and `PUT /v1/streams/NAME/recovery/ID` are new. A table's definition may have `csv`. A batch with too many lines gets 413, for which the Rust client gives `Error::TooLarge`. One that comes after its `Firstlight-Expires` header gets 410, or `Error::Expired`. |
| Events | A `window` has `late_records`, and **may have an `error` and no `rows`**. A `stopped` has a `reason`, and has no rows if a cancelled job's last estimate is lost. Answers and `started` may have `warnings`. A receipt's plan has `whole_rows` and `branches`. A job that is late sends a `status`. |
| Tables of windows | A last column, `window_error`, once a window has failed. |
| `--output` | CSV has `""` for the empty string, and JSON lines have `"Infinity"` and `"NaN"`. A reducer's bytes are written unchanged. A Python job's `Decimal` is a number, such as `9.50E0`. |

### Estimates

- An expression that wraps around within its margin, such as `count(*) % 1000` or `median(x) % 60`, has no interval.
- **Intervals [leave room](../docs/estimates.md#room-for-what-has-not-been-read) for what has not been read.** From blocks they are
  much wider for small groups, and `--until-error` with `GROUP BY` reads up to 3,000 blocks, so a small table with no sample is read whole.
- Where [nothing bounds a value](../docs/estimates.md#limits) there is no interval and no early stop: sums of unsampled text, joins of
  two large tables, and floats that may hold a NaN. To find NaNs, indexing Parquet reads up to 4 GiB of floats, for up to 4 s,
  unless the files show where they are.
- From blocks, a key or filter of time that takes in NULL, or a span shorter than a block, makes no strata, and so has wider intervals.
- `until_error` no longer ends on over 10,000 rows or on a cell that is NULL, and waits for the check of the table's files.
- The large branches of a `UNION ALL` are [sampled together](../docs/sql.md#unions), so its first estimate waits for none of them, and
  rests on blocks. So are those of a union of unlike aggregates, and the totals in
  `SELECT (SELECT count(*) FROM a) / (SELECT sum(x) FROM b)`. Coverage counts every branch.
- Costly estimates are spaced to keep the 10 s between refreshes, so they take more of a job's time. Give a longer `--every` to
  have the exact answer sooner.

### SQL

- `encode` of computed text is refused: cast it to a `BLOB`. A `sha256` that is cast to a `BLOB`, or compared with one, is refused:
  write `decode(sha256(x), 'hex')`. The median of a `HUGEINT` or a `DECIMAL(38,0)` is a double.
- **Order and names.** A subquery's `ORDER BY` is kept, and a `WITH` query with a `LIMIT` has the same rows at each use. `*` leaves a
  `USING` column in the left table's place. In an expression in `ORDER BY` a column wins over an alias, and a subquery there is not
  taken for a selected column of the same name.
- **Filters and subqueries.** A filter on a `UNION ALL` of three or more branches tests the column that each branch selects. A
  correlated subquery keeps its `HAVING` and `DISTINCT`, and sees the sign of an outer `-0.0`. `INTERSECT` and `EXCEPT` of
  unlike numbers or times have their common type, as `UNION` has, and a subquery can read a column that was so widened.
  That holds in structs too, and `//` follows the widened type. `//` by zero is an error for fractions as well, and `//` divides
  a `HUGEINT` of any size, `trunc` of an integer, and arithmetic on a `UBIGINT` or a list's length as integers.
- **Times.** `extract(hour FROM a - b)` is the hours past whole days. Text read as a `DATE` or `TIMESTAMP` loses its offset, but
  bare text that meets a time in a stream or a text file is still moved to UTC, as the records are. `now()` has microseconds as its
  type. `date_diff` reads a text literal beside a `DATE` as a date, and takes `week`, `quarter` and `millisecond`.
- **Names.** A query is refused if it spells a name like the later of two columns that differ only in case, or if two of its calls of
  `TUMBLE` or `HOP` differ. `public.t` is the table `t`, even beside a `WITH` query of that name.
- **Functions.** `$1` in `regexp_replace` is plain text. `sqrt`, `ln` and their like give a `DOUBLE` for a `FLOAT`, and `array_length`
  is a `BIGINT`. `trunc` keeps an integer's type, is computed in doubles for a `FLOAT`, and is right for negative digits.
- **Text, as in DuckDB.** `trim` strips every Unicode space, `\w`, `\d`, `\s` and `\b` know only ASCII, `sha256` gives hexadecimal text,
  `levenshtein` counts bytes, and `string_to_array('', ',')` has one item. Digits alone are no `TIME`, and `'01:30:00'` casts to an `INTERVAL`.
- `list_sum` of integers or decimals is exact, a backward `list_slice` may start beyond the list, a `TIME` as text has no trailing
  zeros in its fraction, and `'1 day ago'`, `'1 quarter'` and `'1h30m'` cast to an `INTERVAL`. A slice's step may be computed.
- `date_bin` of a `TIMESTAMP` from an origin that has a zone is in `UTC`, where it was in `+00`.
- `log(1000)` is 3, `ORDER BY (2)` is an ordinal, and arithmetic on a timestamp in milliseconds keeps microseconds.
- **Over a window**, percentiles and means of decimals are exact, and a `RANGE` offset that is finer than the sort key is not rounded
  outwards. `nth_value` with a negative place is NULL, and `regr_avgx` and `regr_avgy` of an infinity are infinite.
- `now()` and `to_timestamp` of a number are a `TIMESTAMP WITH TIME ZONE`, so `AT TIME ZONE` shifts them the right way. Months stay months
  beside a difference of timestamps, unless the two are compared. `ifnull` and `nvl` are `coalesce`, and no longer make a `FLOAT` of integers.
- **Now refused:** casts between numbers and times, a `CASE` that mixes text and numbers, `m."Key"` of a map, and constants that overflow.
- **Now answered:** correlated subqueries, `IN` and `EXISTS` in `ORDER BY`, `GROUP BY`, aggregates, windows and the `ON` of any join;
  `SELECT DISTINCT` ordered by a selected expression; a subquery that reads an outer table with one of its own columns' names;
  `coalesce(time, 'text')`, `-alias`, `NOT alias`, `grouping()` of any key, and `USING` beside a subquery with no alias; and `now()` or
  a column of nanoseconds compared or joined with times outside the years 1678 to 2261.
- **On the PostgreSQL port**, a backslash escapes in `LIKE`. A cast to a bare `numeric` keeps the digits of a float, a text or a
  decimal, or else fails. A decimal of 76 digits with over 20 places is sent without trailing zeros.
- A window function with a `PARTITION BY` runs in stages from about 260,000 of a table's rows, where it could run out of memory.
- A node that plans a query differently from the others fails the job.

### Tables

- Names match in any case between files, a partition folder wins over a stored column, and links count once. A pipe is refused.
- [CSV's header, delimiter and quoting](../docs/text-files.md#options) are decided for the whole table, and ambiguous CSV is refused. `""` in a
  text column is the empty string, and text after a closing quote makes a record bad.
- With no `--schema`, a value that its inferred type would alter, or a JSON key that inference did not see, makes a record bad.
- Long integers are not rounded because their column also has floats: [such a column](../docs/tables.md#columns) is text, or needs `--schema`.
- A column whose times have an offset or a `Z` is inferred as `TIMESTAMP WITH TIME ZONE`, so `AT TIME ZONE` gives its local times.
- A CSV column of times of day is inferred as `TIME`, and one like `2026/01/02` or `2026-12-31 9:05:00` as a date or a timestamp.
- Times in CSV, JSON and folders' names keep their nanoseconds. A declared `TIMESTAMP` or `TIME` still keeps six digits, and the new
  `TIMESTAMP_NS` and `TIME_NS` keep nine. Such a column can be compared with all nine digits of a `TIMESTAMP '...'`.
- A schema is refused if it reads Parquet's numbers as times, or matches CSV columns by position against their headers.
- A folder is refused if a Parquet file in it has the key `iceberg.schema`, wherever its Iceberg log is.
- Parquet's enums and nested UUIDs are text. A string in a map is quoted if it could be misread.
- On HDFS, a file that is replaced by one of the same size and time is noticed.
- An answer has `warnings` if its table's folder has gained files, or if it is a last estimate whose files were not checked.

### Streams and windows

- A node that was out of reach while etcd was emptied exits when it comes back, where it used to join the new cluster with the old one's store.
- `stream send --resume` no longer skips a record whose writer was stopped in the middle of it.
- A stream stops if its existing topic was cut short and has grown again, where it used to skip records.
  That holds too if the topic lost only aborted messages. A topic that was once compacted does not stop it, if any record of
  the last chunk is left.
- **A window that cannot be computed is published with an `error`**, and its query goes on. The windows of a query that failed are
  kept until it is cancelled or its stream is dropped.
- A continuous query copies the rows that it joins to at its submit, and outlives an upgrade. It cannot be named like a job's id, or
  `windows_` and an id, and a table or stream cannot take the name of one that is running.
- **The clock moves a watermark only once the whole stream has been silent for `--idle`**, so the last windows before a
  silence come up to `--idle` later. A gap in event time is crossed only once three batches have.
  A stream gets its first watermark with its second batch, or after `--idle`, unless its first is a load of old records.
- A batch that arrives slowly, or is refused for lack of memory or after a long freeze, is not silence.
- A sender that gets no reply asks other nodes for `/healthz`, and so passes many frozen nodes in about two seconds.
- **A node that starts alone checks its clock against the shared store's**, and answers batches with 503 if the two differ
  by over 2 s, until a second node joins. A cluster that has only ever had one node is not affected.
- For up to an hour after the cluster's clock is set back, new keys are searched for among those that expired early, which is slower.
- A batch counts once however long a node that has begun to read a copy is frozen or suspended. For that, a node that has been frozen
  for over four minutes answers batches with 503 for 30 s.
- **`firstlight stream recover` [takes over a stream](../docs/recovery.md#if-etcd-is-lost-or-restored) after etcd is lost**, with each
  record once. An older stream can be recovered once this release has run it for 10 s.
- A stream on an existing topic believes a partition's end only if all its in-sync replicas name the same leader, so its windows
  wait while the nodes cannot reach one of them.
- A backup of etcd is refused if a stream has been created or a log trimmed since, even within a second of it.
- A stream's table and decisions wait while an old copy of the `--store` folder is mounted under a running node, however many
  heartbeats are under way, and even if it is there for only one write. The table carries on after days in which the store refused deletions.
- Once you accept an old copy of the shared store, streams' tables go on without the files that it lacks, and `NAME_rejected` says how
  many records were lost. The file that accepts the loss has a new name, which the refusal gives.
- `--since 2h` is counted back from the cluster's time. A service that fails only some
  of a continuous program's calls seldom fails any.
- A stream's topic gets three replicas even while two brokers are down. It gets one only if `--kafka` names a single broker.
- On an existing topic, `future` is judged by the time of reading, and never by a broker's clock. In a backlog, a record that is over
  `--ahead` after its broker's timestamp does not move the watermark.
- A stream on an existing topic is dated by the cluster's clock, so a node that cannot check its own answers `create` with 503.
- A continuous query catches up on a backlog in steps that follow `--memory`, and the limit on a group's size applies to each pane.
- A leap second in a `TIME`, or a `DATE` beyond the year 262,142, is a bad record.
- Of a table, a stream and a query that race for a name, at most one gets it. A reader that resumes by name beyond the last window gets
  409. A named query whose stream was made again gets 503 until its old job has ended. `now()` is the cluster's time, and not one node's.

### Programs and outputs

- Python's `files=` refuses two different files of one name.
- A command's output is read until it closes. A task also waits up to 2 s for leftover processes to close its standard error, which
  may still carry counters.
- A command cannot use `sudo`, or signal a node by its process id. On Linux 6.12 or later, it can signal only the processes
  that it has started.
- A job with a combiner does not use its table's sample.
- Python jobs keep a `Decimal`, and fail on values that JSON cannot hold, such as sets and bytes.
- `--output` is refused at the target of a running job, and in a table's folder unless `--allow-output` names that folder itself.

### Clients

- `table add` and `add_table` fail over from a node that freezes while it indexes. Their request has the new parameters `attempt` and `replaces`.
- A job is listed as soon as it has been accepted.
- `sql`, `mapreduce` and a `shell` script exit with 1 if someone else cancels their job, and Python and PostgreSQL clients get
  an error even with `until_error`.
- `stream send` sends what it has read at Ctrl-C or SIGTERM, and has `--resume`. An exception from `db.send` has a `resume_key`.
- The senders judge a batch's age by the cluster's clock, for one more request before each batch. Let a proxy pass the headers
  `Firstlight-Time`, `Firstlight-Expires` and `Firstlight-Stream`. In Rust, `BatchKey::random` and `send_batch` take the result of `Client::time`.
- The senders do not halve a batch for a proxy's 413, even one in JSON, since an earlier try may have been stored.
- `db.send` stores `NaT`, and `NaN` outside a column of floats, as NULL, and pandas periods as text. In an answer's pandas frame, a
  list of integers is a list, and no longer a NumPy array.
- Python fetches a large answer again if a proxy passed on only part of it. It refuses a float among a frame's times, and keeps times with
  nanoseconds inside a struct.
- `cluster up` refuses options that no node would take, and on a running Ray cluster has each machine try new ones before it keeps
  them, or the new variables. On Ray it remembers the `AWS_` and `HADOOP_` variables: set one to the empty string to have it forgotten.
  Its minute for slow machines now begins when the first node serves.
- Dropping a table, creating a stream and cancelling by name are no longer hedged, so a node that wakes cannot repeat them.
- A prepared statement whose columns have changed fails as in PostgreSQL, so that JDBC prepares it again.
  That holds for columns with quotes in their names too.
- A parameter of time on the PostgreSQL port must be in ISO form, and keeps its time of day beside a date plus an interval.
- In a Python job's keys, `-0.0` becomes `0.0`. An HDFS file that is still open for writing is refused.
- A stopped cluster's folder can be moved even if it uses TLS, and its nodes' folders go with it.

### Limits

- **New [limits](../docs/security.md#limits)** on a batch's lines, a row of an answer, lists of keys, Parquet's nesting, a command's
  memory, unread replies, PostgreSQL sessions, each user's planning, and an output's path (4,096 bytes). Columns' names are cut to
  1 KiB, failures' messages to 8 KiB, and the text in the list of jobs to 4 KiB.
- One user's stored answers, with the plans of their receipts, may take `--kept-answers`: 256 GiB with `--store`, and otherwise half
  of `--disk`. One user's jobs may take `--kept-records` of the metadata store: 4 GiB.
- **A node restarts itself**, under the same process id, if a query's thread will not stop. After a query crashes a node or makes it
  restart, its user [may not call its functions](../docs/security.md#limits) for an hour. After three such queries, that user may call
  only commonplace functions.

### Faults and load

- A node does not start on a shared store that is unmounted, empty or older than etcd. It exits if one of its own
  long-lived tasks crashes.
- A job waits for as long as a store is away or takes no writes, unless the store is full or denies access.
- A query of over 8 KiB needs the shared store, and fails if that has lost its text. If the plan of a job's receipts is lost,
  `started` has `warnings`.
- A node's time goes [first to the answers that are due](../docs/operations.md#which-jobs-go-first). A large merge no longer holds up
  its own job's refresh, or other jobs', for the length of a rush of new queries.
- Maps that wait 30 s for a busy node, after all others have finished theirs, are run on those nodes too. A query's reducer that is
  being rebuilt waits only 1 s for a starved node, and then has that node's chunks mapped again.
- A job that is cancelled just after it lost its coordinator waits up to 2 minutes for its last estimate, and then stops with no rows.
- A node that is cut off from most others ends its clients' event streams sooner, so that they go to another node.

### For contributors

- `make test` runs the tests that measure waits or memory apart from the rest, as `make test-measured`. `make audit` records
  clusters under load and faults, and checks the promises.

## Up to 96875c7

Changes since commit `03708d3`.

### Breaking changes

- **Existing clusters do not carry over.** The stored format is now 4, and a node refuses to start on older records.
  Start a new cluster on an empty etcd or in a new folder, and add its tables, tokens and streams again. Tables' files
  and jobs' outputs are untouched.
- **A restored etcd is refused.** Nodes [exit or do not start](../docs/recovery.md#if-etcd-is-lost-or-restored) on a
  backup of a running cluster.
- **PostgreSQL settings that would be ignored are refused**, such as any time zone but UTC. JDBC clients outside UTC
  need `options=-cTimeZone=UTC` in their URL. On that port, `float` is now double precision, and a bare `numeric` has 12
  decimal places.
- **`to_char` takes PostgreSQL's templates**, and `date_format` takes Spark's patterns. For `%` specifiers use
  `strftime`. [An unknown pattern is an error](../docs/sql.md#times-as-text).
- **More SQL is [refused](../docs/sql.md#what-is-refused)**, because it could give wrong answers: any syntax that the
  planner does not honour (`POSITIONAL JOIN`, `JOIN` with no `ON`, `TABLESAMPLE` on a subquery), casts between text and
  lists, casts to `JSON`, an `INTERVAL` as a key, `arrow_cast`, and a continuous query's join to a stream or to a
  running query's windows. Rows such as `(x, y)` now compare as in the SQL standard.
- **More [tables](../docs/tables.md) are refused:** Delta Lake, Iceberg and other formats with a transaction log, and
  folders that hold files of unknown kinds. A file on disk is now also known by its ctime and inode, so a `chmod` counts
  as a change, and every node must see the very same file.
- **Parquet columns of durations are read as `INTERVAL`**, and no longer as `BIGINT`.
- **An `Idempotency-Key` that is used with another body gets 409**, for a batch of records (it got 200) and for a submit
  (it got 400). A batch with a key waits, or gets 503, while its partition has no working sequencer.
- **A continuous query's `seq` continues** from the last window of an earlier query with the same name.
- **`--output` is refused** inside a finished output, and inside or around a running job's.
- **A large submit gets 429** when the node's buffer for bodies is full, where it used to wait. One user may hold half
  of a node's connections.
- **`--until-error` judges a proportion by [what it computes](../docs/estimates.md#--until-error)**, and no longer by a name
  that ends in `_rate`.
- **`--maps N` counts the maps of the table's own blocks.** A job that starts with a sample has further maps for that.
- **Metrics are renamed**, as below. In a job's progress report, `settled` is now `usable`.

  | Was | Now |
  | --- | --- |
  | `firstlight_settled_estimate_seconds` | `firstlight_usable_estimate_seconds` |
  | `firstlight_ledger_write_seconds` | `firstlight_job_state_write_seconds` |
  | `firstlight_ledger_writes_total` | `firstlight_job_state_writes_total` |
  | `firstlight_setbacks_total` | `firstlight_task_failures_total` |
  | `firstlight_jobs_adopted_total` | `firstlight_jobs_taken_over_total` |
  | `firstlight_state_bytes{purpose="kept"}` | `firstlight_state_bytes{purpose="retained"}` |

- **The `Program` trait has changed.** `columns` is now `schema`, and `finish` gives its rows as Arrow. `Mapped`,
  `Reach` and `Finished` are now `MapOutput`, `Coverage` and `ProgramAnswer`. `Setup` is in `firstlight_programs`, and a
  node is started by `firstlight_server::start_with`. Install `firstlight_node::Counting` as the allocator. See
  [`examples/rust`](../examples/rust/src/main.rs).
- **`make bench NAME=…`** replaces the separate benchmark targets, and the tests have moved into folders by subject.

### Wrong answers that are fixed

- **SQL** (journal [60](60-allowed-syntax.md), [61](61-sqllogictest-suites.md)): an alias captured by a
  subquery; `count(t.*)` after an outer join; rows with NULLs compared; repeated grouping sets; time formats; the order
  of intervals, and of NULLs inside lists; `= ANY` with a NULL.
- **Tables** ([62](62-tables-that-lie.md)): a changed file went unnoticed if its statistics ruled it out, or if
  it kept its size and time.
- **Stores** ([63](63-tying-the-stores.md)): two clusters on one `--store` read each other's results, and a
  restored etcd let a stale checkpoint be counted.
- **Streams** ([64](64-what-a-stream-may-believe.md)): a Kafka producer's fast clock made other records late; a
  topic that was created again lost records silently; the last windows never closed with a long `--idle`.
- **Tables of windows** ([65](65-results-stay-arrow.md)) turned `INTERVAL` and `BLOB` into text.
- **`UNION ALL`** ([82](82-union-all.md)): an estimate showed one branch unscaled beside a complete one.
- **Estimates** ([59](59-the-take-all-stratum.md)): intervals missed a few blocks of extreme values. Those
  blocks are now read first.

### Availability

- A slow store, etcd or Kafka is sent fewer requests, not more, and a warm cluster gives estimates with the store down
  ([88](88-one-gate.md), [89](89-a-warm-query-needs-no-store.md)).
- A busy node is no longer taken for a failed one ([90](90-busy-is-not-failed.md)).
- Short jobs go before long ones, and jobs that nobody watches go last.
- A block stays on its node whatever `--maps` is, and only a few nodes watch each job in etcd.
- A query's operators and its planning are charged to the memory budget, are preempted, and stop at a cancel. A query
  that runs out of memory fails alone ([66](66-containing-a-query.md)).
- A cancel is stored. A query that crashes a node is failed, and is not passed on to the next
  ([67](67-poison-queries.md)).
- A node that pauses during a recovery no longer causes needless recomputation
  ([68](68-a-pause-during-a-rebuild.md)).
- Ingest recovers from a pause of etcd, and idle sockets no longer lock other senders out
  ([69](69-ingest-under-overload.md)).

### Added

- **Each added table, and each stream's, keeps [a sample of its rows](../docs/tables.md#the-sample)**, so estimates are usable
  early on sorted and compacted tables too. It takes up to about 2 GB or 6% of the table in the shared store, and new
  files extend it. See `table add --sample`, `table wait` and `table drop`.
- Intervals for medians and percentiles; and, with `table add --sample-by`, for distinct counts of that column and for
  aggregates of aggregates by it. A sample keeps a table's extreme rows, so heavy tails are usable early.
- Estimates say whether they rest on rows or on blocks, how large a group they could lack, and how many groups `HAVING` or
  a `LIMIT` may be hiding. `--until-error` waits for those. A value that is not scaled up is marked "so far".
- `--timeout-scale`, `--inline-results`, and several servers in `AWS_ENDPOINT_URL`.
- `firstlight progress`, the log and the metrics say why each task was moved.
- `firstlight generate --layout`, and `make bench NAME=layouts`.
- `GET /v1/jobs/JOB/result` serves an ended job's rows [as Arrow](../docs/api.md#results-as-arrow), and Python fetches
  large results that way.
- The metric `firstlight_ingest_bytes`.
- `make check`, for formatting, lints and the quicker tests; `make fuzz-abuse`; and a runner for DuckDB's and SQLite's
  sqllogictest suites.

### Internal

- `estimator`, `sql` and `programs` are split from `compute`, and `transport` and `server` from `node`. See [the
  architecture](../docs/architecture.md).
- The node, its worker and the coordinator are divided into parts that own their state (journal
  [70](70-who-owns-what-in-a-node.md), [71](71-the-coordinators-parts.md)). Retries use `backon`
  ([72](72-libraries-for-retries-and-etcd.md)).
- Code, logs and guides use the field's terms. The journal has [a table of old and new
  words](README.md#old-and-new-words).

## 0.1.0 (not published)

The first version. The [limits](../docs/limits.md) say what it lacks.

- **SQL** over Parquet, CSV and JSON lines, with estimates and 95% intervals that tighten into the exact answer.
  Joins, windows and aggregates of aggregates run in stages, and spill.
- **Streams:** ingest over HTTP with idempotency keys, or from a Kafka topic. Each stream is also a table.
- **Continuous queries** over tumbling and hopping windows. A published window is final.
- **Users' programs:** Hadoop Streaming commands, Python and Rust, over tables or windows.
- **Recovery** from killed, frozen, slow and cut-off nodes, with no master. Output appears whole or not at all.
- **Clusters** of local processes, or on Ray, with etcd, S3 or HDFS, and Kafka. Nodes join and drain while jobs run.
- **Clients:** the command and its shell, a web page, a Python package, PostgreSQL's protocol, and an HTTP API.
- **For operators:** tokens, roles and TLS, a settings file, Prometheus metrics, and collection of old jobs.
