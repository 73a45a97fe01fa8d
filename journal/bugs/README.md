# Bugs

| Class | Closed | Open |
| --- | ---: | ---: |
| Lost data | 78 | 2 |
| Wrong answers | 332 | 14 |
| Crashes and hangs | 78 | 16 |
| Security | 30 | 5 |
| Other broken promises | 187 | 65 |
| **All** | 705 | 102 |

[The README](../../README.md#known-issues) and [the known issues](../../docs/known-issues.md) list the open ones.

## Every bug

Each entry says how the bug showed, its cause, its test, and what the fix cost or what was tried. Bugs with one cause are
one bug. "Reported as" is its place in the reports on commit `96875c7`. `scripts/index-bugs` writes this page.

See also [the tests that were changed](changed-tests.md), [what is only suspected](unconfirmed.md), and
[the audit of the promises](../audit/runs.md).

### Lost data

| Bug | Status | Reported as |
| --- | --- | --- |
| [A node that wakes runs Python's hedged `drop_table` or `cancel`, on the table or query that has the name by then](clients-hedged-change-is-replayed.md) | fixed | new |
| [A late `table add` can bring back a dropped table, and a hedged `drain` can stop a newer node](clients-late-add-or-drain.md) | fixed | new, in `6bb287f8` |
| [`stream send --resume` skips a record if the signal that stopped the send also ended its writer in the middle of a line](clients-resume-skips-a-torn-line.md) | fixed | new |
| [`stream send` drops what it has read when it is stopped, and cannot be resumed exactly](clients-stream-send-stopped.md) | fixed | clients 4 |
| [Python drops a data frame's index of dates or labels unless it has a name](clients-unnamed-index-is-dropped.md) | fixed | new, in `6bb287f8` |
| [An output in S3 can get `_SUCCESS` with a part missing](output-s3-part-is-lost.md) | fixed | new |
| [The page overwrites unsaved SQL when a job is opened or a token is revoked](page-loses-typed-sql.md) | fixed | new, in `6bb287f8` |
| [Running a query on the page silently cancels a `CREATE TABLE` that is under way](page-query-cancels-a-create.md) | fixed | new, in `6bb287f8` |
| [An upload on the page can replace a table without asking](page-upload-replaces-unasked.md) | fixed | new, in `6bb287f8` |
| [A node deletes a `programs` folder that it did not make](programs-node-deletes-users-folder.md) | fixed | tables 26 |
| [A node deletes a file in `spills` that it did not make, if its name ends in `.spill`](programs-node-deletes-users-spill-file.md) | fixed | new |
| [A `DROP` or `CREATE OR REPLACE` that is reported as cancelled or failed takes effect](saved-cancelled-change-takes-effect.md) | fixed | new, in `6bb287f8` |
| [`COMMIT` drops, renames or replaces a table that another session saved meanwhile](saved-commit-hits-anothers-table.md) | fixed | new, in `6bb287f8` |
| [`firstlight sql` can say "Created table" and save it nowhere](saved-in-a-private-node.md) | fixed | new, in `6bb287f8` |
| [A saved table whose index is lost cannot be read, and the error's advice deletes its rows](saved-lost-index-is-fatal.md) | fixed | new, in `6bb287f8` |
| [If etcd is lost, so are views, published windows, and the names and owners of saved tables](saved-names-are-lost-with-etcd.md) | fixed | new, in `6bb287f8` |
| [A `DROP` that was reported as refused can run later, and drop a newer table, if a proxy delivers its first try late](saved-refused-statement-runs-later.md) | fixed | new |
| [A drop or an upload that is repeated, or delivered late, destroys a newer table of its name](saved-repeated-request-hits-a-newer-table.md) | fixed | new, in `6bb287f8` |
| [A change that fails because its token was revoked takes effect](saved-revoked-change-takes-effect.md) | fixed | what was left of `saved-cancelled-change-takes-effect` |
| [Beside a temporary table, `public.NAME` means the wrong table, and `DISCARD TEMP` does nothing](saved-temporary-name-means-another.md) | fixed | new, in `6bb287f8` |
| [An upload named `*.tmp` replaces its table with an empty one](saved-upload-named-tmp-is-empty.md) | fixed | new, in `6bb287f8` |
| [One node's wrong clock makes Kafka delete a sink's windows, or refuse them](sinks-messages-have-their-nodes-date.md) | fixed | new |
| [Once an old copy of the shared store is accepted, a stream's whole table is unreadable](store-accepted-copy-leaves-stream-unreadable.md) | fixed | new |
| [An old copy of the shared store that is accepted can also lose the records of the last 10 s before it was made](store-accepted-copy-loses-its-last-seconds.md) | fixed | new |
| [An old copy of `--store` under running nodes takes windows, results, saved tables and new streams, which are then lost](store-old-copy-takes-writes.md) | fixed | new, in `6bb287f8` |
| [A loss of power takes confirmed data on SeaweedFS with its default settings](store-that-does-not-sync.md) | **open** | new, in `6bb287f8` |
| [A node whose clocks both stop can acknowledge a batch for a stream that was dropped and made again](streams-both-clocks-stop.md) | fixed | new, in `6bb287f8` |
| [A stream's retention deletes records early if most clocks jump ahead](streams-clock-jump-expires-records.md) | fixed | new |
| [During a rolling upgrade, two wrong clocks of five keep good records out of windows](streams-clocks-vote-within-a-build.md) | fixed | new |
| [A compacted topic that is cut short and grows again has records skipped in silence](streams-compacted-topic-regrows.md) | fixed | new, in `6bb287f8` |
| [One damaged batch in the log keeps all later ones out of the table](streams-damaged-batch-strands-others.md) | fixed | streams 12 |
| [Both nodes of a pair follow one clock that loses time, however far it drifts](streams-drifting-clock-is-followed.md) | fixed | new |
| [A node of a pair believes its own slow clock, if the store does not tell it the time](streams-earlier-clock-believed-unchecked.md) | fixed | new |
| [For an hour after an earlier release resumed a stream, a lost batch that is sent again gets 200 and is not stored](streams-earlier-resume-keeps-lost-keys.md) | **open** | new, in `6bb287f8` |
| [`stream create --from TIME` skips committed messages while a transaction is open](streams-from-a-time-skips-open-transactions.md) | fixed | new, in `6bb287f8` |
| [After a virtual machine is paused with its clocks, good records are called `future` for up to 10 s](streams-future-after-a-paused-machine.md) | fixed | new |
| [An old copy of the `--store` folder takes a stream's records if it is mounted under a running node in the middle of a heartbeat](streams-heartbeat-lands-in-old-store.md) | fixed | new |
| [A topic's history that changes from brokers' to producers' timestamps can have good records marked late](streams-history-survey-stops-early.md) | fixed | new, in `6bb287f8` |
| [A node that wakes from a suspend can acknowledge a batch for a stream that has been dropped](streams-lease-across-suspend.md) | fixed | streams, by hand |
| [A node with a wrong clock that is alone for a moment makes fresh records late for hours, and forgets idempotency keys](streams-lone-clock-believed.md) | fixed | streams 2, windows 5 |
| [In a load whose records share their times, a last batch that is a few seconds too far ahead makes up to 5 s of the load late](streams-lone-record-after-equal-times.md) | fixed | new, in `6bb287f8` |
| [A lone node with a slow date cuts the retention of a query that ends there to an hour](streams-lone-slow-date-cuts-retention.md) | fixed | new |
| [A longer lateness makes the rest of a load late](streams-longer-lateness-moves-the-front.md) | fixed | new |
| [A topic that loses the aborted transaction which was all that it held, and grows again, has records skipped in silence](streams-lost-aborted-start-is-skipped.md) | fixed | new |
| [An existing topic that loses only an aborted transaction and grows again has records skipped in silence](streams-lost-aborted-tail-is-skipped.md) | fixed | new |
| [If etcd is lost, a stream's records cannot be recovered exactly once](streams-lost-etcd-abandons-records.md) | fixed | streams (by hand) |
| [After a long outage a stream's table never takes another record](streams-manifest-outgrows-etcd.md) | fixed | streams 9 |
| [One misdated record before a pause makes the rest of a load late](streams-misdated-last-record-moves-the-front.md) | fixed | new, in `6bb287f8` |
| [A node that was frozen while its etcd was lost joins the new cluster, and takes a recovered stream's records](streams-node-of-lost-cluster-joins-the-new.md) | fixed | new |
| [A node that lacks the embedded log makes an empty one, and loses the records that it acknowledges](streams-node-without-the-log-makes-its-own.md) | fixed | new, and never released |
| [An old copy of the shared store that is mounted under a running node takes records, and the log is trimmed](streams-old-store-under-running-node.md) | fixed | new |
| [One machine's wrong clock outvotes the right ones, if three nodes run on it](streams-one-clock-votes-for-each-node.md) | fixed | new |
| [A stream that is created while only one broker is up has one replica for good](streams-one-replica-while-brokers-are-down.md) | fixed | streams (by reading) |
| [A load's last record before a pause, if it is up to 5 s and the lateness too far ahead, makes up to 5 s of the load late](streams-record-a-few-seconds-ahead.md) | fixed | new, in `6bb287f8` |
| [`stream recover` lets the retention delete records that an open window needs, or that are not due](streams-recovery-forgets-the-retention.md) | fixed | new, in `6bb287f8` |
| [A rejected line that is not UTF-8 loses its bytes](streams-rejected-line-loses-bytes.md) | fixed | new, in `6bb287f8` |
| [After `stream resume`, a lost batch that is sent again gets 200 and is not stored](streams-resend-of-a-lost-batch-is-dropped.md) | fixed | new, in `6bb287f8` |
| [A restore of etcd loses records if no heartbeat was recorded after its backup](streams-restore-before-a-heartbeat.md) | fixed | new |
| [A restore of both stores behind a trim is not refused for a newer stream, an existing topic, or a log that is silent for 5 s](streams-restore-is-not-always-refused.md) | fixed | new, in `6bb287f8` |
| [An old backup of etcd loses records if the shared store is restored with it, and is noticed late if it is restored under running nodes](streams-restore-of-both-stores.md) | fixed | new |
| [A store that goes back by a moment loses records that the log still held](streams-store-a-moment-behind.md) | fixed | new, in `6bb287f8` |
| [After a stream's own log has lost its end, new batches get 200 and are lost](streams-torn-log-loses-new-batches.md) | fixed | new, in `6bb287f8` |
| [An existing topic that is cut short and grows again has records skipped in silence](streams-truncated-topic-regrows.md) | fixed | new |
| [An old copy of the `--store` folder takes a stream's records if it is mounted under a running cluster while two heartbeats are under way](streams-two-heartbeats-land-in-old-store.md) | fixed | new |
| [Two users' equal batches with one key are both acknowledged, and count once](streams-two-users-share-a-key.md) | fixed | new, in `6bb287f8` |
| [After days in which the shared store refuses deletions, a stream's table never takes another record](streams-undeleted-files-outgrow-manifest.md) | fixed | new |
| [A record's keys that are not columns are acknowledged and thrown away](streams-unknown-keys-are-dropped.md) | fixed | new |
| [A large stream is unreadable once its stopped cluster is restored from a backup, or moved](streams-unreadable-after-move.md) | fixed | streams 8 |
| [An upgrade that changes the stored format abandons every stream](streams-upgrade-abandons-records.md) | fixed | streams (by hand) |
| [A batch that waits for a parser counts as silence, so the rest of a load is late](streams-wait-for-a-parser-is-silence.md) | fixed | new, in `6bb287f8` |
| [One wrong date cuts `--retention` to about an hour](streams-wrong-date-cuts-retention.md) | fixed | streams 13b |
| [A node on an unmounted, empty or old shared store writes records there and trims the log](streams-wrong-shared-store.md) | fixed | streams 4 |
| [An upload with a malformed record replaces the table of that name](tables-bad-upload-replaces-the-table.md) | fixed | not recorded |
| [The upgrade changes an upload's records, and drops its warnings](tables-earlier-uploads-change-their-records.md) | fixed | new, in no release |
| [One value that cannot be cast ends a continuous query, and its windows are then deleted](windows-bad-value-ends-query.md) | fixed | windows 4 |
| [A service that fails only some calls gives a continuous program's windows errors, for good](windows-flaky-service-fails-windows.md) | fixed | new |
| [A continuous query ends for good when a table that it joins to is refreshed](windows-joined-table-ends-query.md) | fixed | windows 2, tables 2 |
| [Windows that are published after an accepted loss are lost at the next takeover](windows-lost-after-an-accepted-loss.md) | fixed | new, in `6bb287f8` |
| [While a service that a continuous program calls is down, its windows are published with errors, for good](windows-program-outage-fails-windows.md) | fixed | new |
| [Published windows and finished answers cannot be read once their stream, joined file or sample is gone](windows-stored-answers-load-their-inputs.md) | fixed | streams 5, windows 1, batch 1 |

### Wrong answers

| Bug | Status | Reported as |
| --- | --- | --- |
| [On the PostgreSQL port, an alias `public` is still dropped if it is the statement's last word](clients-alias-public-ends-a-statement.md) | fixed | new |
| [Python stores a NumPy array of no dimensions among the datetimes of a column of objects as a time in 1970](clients-array-among-times.md) | fixed | new |
| [An escaped item of an array loses its last space, or becomes NULL](clients-array-escapes-are-forgotten.md) | fixed | new |
| [After a second signal, `stream send` can store a batch beyond the position that it prints, so `--resume` doubles it](clients-batch-sent-after-position.md) | fixed | new |
| [A job that someone else cancels passes for a success, with an estimate for its answer](clients-cancel-as-success.md) | fixed | tables 6, clients 8 |
| [The catalog lists a view's or a folder's old column types, so pandas and Ibis cut off fractions](clients-catalog-has-old-types.md) | fixed | new, in `6bb287f8` |
| [`--format csv` marks local times as UTC](clients-csv-marks-local-times-as-utc.md) | fixed | new, in `6bb287f8` |
| [A cursor gives the rows of its first fetch, so its own session's later statements change them](clients-cursor-sees-later-statements.md) | fixed | new |
| [Behind a proxy that speaks HTTP/1.0, Python takes the first rows of a large answer for all of it if the node stops](clients-cut-result-behind-a-proxy.md) | fixed | new |
| [Python takes a cut result for a whole one if its last values look like the end of the stream](clients-cut-result-ends-like-a-whole-one.md) | fixed | new |
| [On the PostgreSQL port, `date_diff` drops the offset of a parameter beside an instant](clients-date-diff-drops-a-parameters-offset.md) | fixed | new |
| [Python stores a `Decimal` among the datetimes of a column of objects as a time in 1970](clients-decimal-among-times.md) | fixed | new |
| [The frame of an early stop silently lacks all but 10,000 of its groups](clients-early-stop-lacks-rows.md) | fixed | clients 10 |
| [Python stores a float among the datetimes of a column of objects as a time in 1970](clients-float-among-times.md) | fixed | new |
| [Python drops an index called 0, and narrows times in an index, a list or a column of objects](clients-frame-parts-lost.md) | fixed | new |
| [A stored batch counts twice if its retry meets a proxy that refuses it in JSON](clients-halved-for-a-json-proxy.md) | fixed | new |
| [A batch that is stored counts twice if its retry meets a proxy with a smaller limit](clients-halved-for-a-proxy.md) | fixed | new |
| [A small answer loses an interval's nanoseconds](clients-interval-nanoseconds.md) | fixed | clients 21 |
| [The PostgreSQL port accepts any isolation level, and gives no snapshot](clients-isolation-is-not-given.md) | fixed | new, in `6bb287f8` |
| [A batch that is retried after its key's hour counts twice](clients-key-expired.md) | fixed | clients (by reading) |
| [Python stores a masked NumPy array of no dimensions among the datetimes of a column of objects as a time in 1970](clients-masked-array-among-times.md) | fixed | new |
| [Python alters the mixed values of a categorical column](clients-mixed-categories-are-altered.md) | fixed | new, in `6bb287f8` |
| [Large integers inside lists and structs are rounded in pandas, and saved as strings by the page](clients-nested-integers.md) | fixed | clients 14, clients 19 |
| [CSV marks local times as UTC inside maps, and in the web page's download](clients-nested-local-times-are-marked-utc.md) | **open** | new |
| [Different maps are sent as the same text, and a struct can lose a field on its way to a client](clients-nested-values-merged.md) | fixed | new |
| [The page shows an open window's count as if it were final](clients-open-window-bare.md) | fixed | clients 12 |
| [With no rows, the page hides that records were skipped](clients-page-hides-skipped.md) | fixed | clients 13 |
| [The page does not sort structs by a field whose name has an unmatched parenthesis, or capitals before a comma](clients-page-sort-ambiguous-field.md) | fixed | new |
| [The page does not sort structs past an inner struct that is always NULL, if one of its fields has an unmatched parenthesis in its name](clients-page-sort-unseen-field.md) | fixed | new |
| [The page misplaces emoji when it sorts, and ignores a struct's field that has a comma in its name](clients-page-sort-unusual.md) | fixed | new |
| [The page sorts lengths of time, lists and structs as text](clients-page-sort.md) | fixed | clients 11 |
| [On the PostgreSQL port, a parameter is moved by its offset beside an instant that is cast to a `TIMESTAMP`](clients-parameter-beside-a-cast-instant-is-moved.md) | fixed | new |
| [An untyped parameter is moved by its offset, or rounded, in a `CREATE TABLE`, a `BETWEEN` and other places](clients-parameter-falls-back-to-text.md) | fixed | new, in `6bb287f8` |
| [A prepared statement of JDBC misreads its rows once their table is added again with other columns](clients-prepared-columns-change.md) | fixed | new |
| [A prepared statement reads one column for another if their names have an apostrophe or `cast(`](clients-prepared-quoted-columns-swap.md) | fixed | new |
| [A prepared statement reads one column for another if their names have two apostrophes each](clients-prepared-twice-quoted-columns-swap.md) | fixed | new |
| [On the PostgreSQL port, `public.t` reads a `WITH` query called `t` in place of the table](clients-public-table-is-a-with-query.md) | fixed | new |
| [Python alters periods, missing values and NumPy's times on their way in](clients-python-values-in.md) | fixed | clients 7 |
| [A send that is resumed after an hour can count one batch twice, if its machine's clock was set back meanwhile](clients-resumed-after-clock-set-back.md) | fixed | new |
| [A `db.send` that fails midway hides what it stored, so a retry doubles it](clients-send-fails-midway.md) | fixed | clients 3 |
| [`stream send` succeeds when every line is rejected](clients-send-of-only-rejected-lines-succeeds.md) | fixed | new |
| [`SET LOCAL` is ignored in a message of several statements](clients-set-local-is-ignored.md) | fixed | new, in `6bb287f8` |
| [The shell runs other SQL than it was given](clients-shell-rewrites.md) | fixed | clients 16 |
| [The page replaces a query with the one before it](clients-stale-query.md) | fixed | clients 18 |
| [A pandas frame has an integer for a timestamp with nanoseconds inside a struct](clients-struct-time-is-an-integer.md) | fixed | new |
| [A tool that hides both notices and further columns shows a dashboard token's estimates as if they were exact](clients-token-estimates-are-unmarked.md) | **open** | new, in `3d0ee349` |
| [On the PostgreSQL port, a parameter loses its offset if it is compared with a mix of dates and instants](clients-untyped-instant-loses-its-offset.md) | fixed | new |
| [On the PostgreSQL port, a timestamp parameter inside `coalesce` or `CASE` is moved by its offset, if it meets a stream or a text file](clients-untyped-time-is-moved.md) | fixed | new |
| [Without a sample, a few misdated rows double an estimate by month, and make a stop by `t > x` wrong](estimates-coarse-times-with-misdated-rows.md) | fixed | new, in `6bb287f8` |
| [A mean, a `lag` or a sum of means over groups has a narrow, wrong interval if the sample lacks a small group](estimates-frame-lacks-a-group.md) | **open** | new, in `6bb287f8` |
| [The table's blocks replaced one group's right interval with a narrow, wrong one](estimates-handover.md) | fixed | samples 1 |
| [`--until-error` stops while a `HAVING` on a sum of mostly zeros hides large groups](estimates-having-on-zeros-hides-groups.md) | fixed | new, in `6bb287f8` |
| [With no `LIMIT`, `--until-error` may stop with its rows in the wrong order, if they are sorted by an aggregate that is not selected](estimates-hidden-order-without-a-limit.md) | fixed | new, in `6bb287f8` |
| [`--until-error` stops a top-k on the wrong rows if its ranking is not selected](estimates-hidden-ranking-stops-early.md) | fixed | new, in `6bb287f8` |
| [Without a sample, an hour is called exact while an unread block holds some of it](estimates-hour-is-exact-too-soon.md) | fixed | new, in `6bb287f8` |
| [An estimate by ids has no room for an id that a file not yet sampled makes up to eight times the largest](estimates-id-grown-under-eightfold.md) | **open** | new, in `6bb287f8` |
| [With `--sample-by`, `unseen` was too small for a key that recurs at the survey's stride](estimates-key-at-the-surveys-stride.md) | fixed | new |
| [A large id in a file that is not yet sampled is left out of estimates by ids](estimates-large-id-in-a-new-file.md) | fixed | new, in `6bb287f8` |
| [With `--sample-by`, a job stopped without a large group and said that none could be missing](estimates-large-key.md) | fixed | samples 9 |
| [`--until-error` stops with wrong rows if a `QUALIFY`, or a later filter or join, passes every group so far](estimates-late-filter-that-hides-nothing.md) | fixed | new |
| [`--until-error` stops with the wrong groups under `ORDER BY row_number() OVER () LIMIT` of a sorted subquery](estimates-limit-by-a-bare-row-number.md) | fixed | new |
| [An early value mixed scaled and unscaled inputs, and could pass for a usable estimate](estimates-mixed-scales.md) | fixed | new |
| [Without a sample, a sum has a finite interval until the block with its NaN is read, if the table is large or remote and its files do not count NaNs](estimates-nan-in-an-unread-block.md) | fixed | samples 10 |
| [The bound on an unread row was too narrow for some expressions, and for a crowded compressed file](estimates-narrow-bounds.md) | fixed | new |
| [A sum that is infinite or NaN had a narrow, finite interval from the sample](estimates-not-finite.md) | fixed | samples 10 |
| [`--until-error` stopped with NULL in a cell that has a value](estimates-null-at-stop.md) | fixed | samples 3 |
| [From over 1,024 blocks, a key of time that is NULL for a few times can still get an interval of no width that is far off](estimates-null-key-in-unsearched-block.md) | fixed | new |
| [`--until-error` stops with the wrong groups under a filter on `row_number() OVER ()` of a sorted subquery](estimates-ranking-by-a-bare-row-number.md) | fixed | new |
| [`--until-error` stops with the wrong groups if an aggregate is a later key of `ORDER BY`, or an `OFFSET` hides groups](estimates-ranking-by-a-later-key.md) | fixed | new |
| [An interval or a stop can mislead for a rare span of a time key, a huge id that the survey missed, or a ranking above a join that repeats groups](estimates-rare-spans-and-ids.md) | **open** | new, in `6bb287f8` |
| [A remainder or a sine of an estimate has an interval that means nothing](estimates-remainder-has-a-false-interval.md) | fixed | new |
| [The remainder of a median still has an interval that means nothing](estimates-remainder-of-a-median.md) | fixed | new |
| [From blocks, a key of time that is true of NULL or of a short span gets narrow intervals that are far off](estimates-rows-outside-their-time-stratum.md) | fixed | new |
| [`--until-error` stops with wrong rows on a `NOT IN`, a `HAVING` or a top-k above joined aggregates or a sum of sums](estimates-second-aggregate-is-not-judged.md) | fixed | new |
| [Without a sample, estimates by day ignore rows with no date, and stop without their group](estimates-strata-ignore-null-dates.md) | fixed | new, in `6bb287f8` |
| [The top rows of a sample are called `usable`](estimates-top-rows-are-called-usable.md) | fixed | new, in `3d0ee349` |
| [Without a sample, an interval by two different time columns may lack room for an unread block](estimates-two-time-columns.md) | **open** | new, in `6bb287f8` |
| [A union's estimate counts a later branch's renamed files twice, and stops](estimates-union-counts-renamed-files.md) | fixed | new, in `6bb287f8` |
| [Intervals from blocks were too narrow where a few unread blocks are unlike the rest](estimates-unread-blocks.md) | fixed | samples 4, batch 4 |
| [Intervals from a sample were narrow and wrong where a few rare rows or one key decide the answer](estimates-unread-rows.md) | fixed | samples 2, samples 5, samples 7 |
| [With `--sample-by`, counts of the rows read so far were shown as estimates](estimates-unscaled-keys.md) | fixed | samples 8 |
| [A weighted sum of groups stops at half its value, with a narrow interval](estimates-weighted-groups-omit-the-unseen.md) | fixed | new, in `6bb287f8` |
| [A mean of weighted means, or a weight behind a threshold, has no room for a missing group](estimates-weighted-means-omit-the-unseen.md) | fixed | new, in `6bb287f8` |
| [An estimate shows `row_number()`, or another window function of its groups' keys, as if it were exact](estimates-window-of-keys-passes-for-exact.md) | fixed | new |
| [Outer joins count some rows twice and drop others if a node dies while the table's sample is out of reach](jobs-rerun-places-rows-by-position.md) | fixed | new, in `6bb287f8` |
| [A job that starts again after an upgrade gets another `now()`](jobs-restart-has-another-now.md) | fixed | new, in `6bb287f8` |
| [A job that starts again after an upgrade can read another table of the same name](jobs-restart-reads-another-table.md) | fixed | new |
| [A program that starts again after an upgrade reads whichever table now has its table's name](jobs-restarted-program-reads-another-table.md) | fixed | new |
| [A long `CREATE VIEW` that starts again after an upgrade saves a view without the middle of its text](jobs-restarted-view-is-abridged.md) | fixed | new |
| [Nothing checks that a rerun of SQL gives the same rows](jobs-sql-reruns-are-unchecked.md) | fixed | new, in `6bb287f8` |
| [A root with both a Delta and an Iceberg log is read by Delta's, even if that was abandoned](lakes-abandoned-delta-log-wins.md) | fixed | new, in `6bb287f8` |
| [An Iceberg column gets the values of another whose name differs only in case](lakes-column-matched-in-any-case.md) | fixed | new, in `6bb287f8` |
| [An Iceberg partition column with a name such as `depot-id` is read as NULL, and deletes cross its partitions](lakes-partition-field-is-found-by-name.md) | fixed | new, in `6bb287f8` |
| [In Iceberg's format 1, a file that is imported again under its old path keeps its old statistics](lakes-reimported-file-keeps-statistics.md) | fixed | new, in `6bb287f8` |
| [An Iceberg table that is added by its root may be read at a commit that its catalog never accepted](lakes-uncommitted-iceberg-version.md) | fixed | new, in `6bb287f8` |
| [A lake's `data` folder is read as plain Parquet if nodes may not list the log beside it](lakes-unlistable-log-is-absent.md) | fixed | new, in `6bb287f8` |
| [A length of time in a Parquet `--output` is an integer to other readers](output-duration-reads-as-an-integer.md) | fixed | new, in `6bb287f8` |
| [The page's time charts bridge missing days, merge rows, or show one window if `window_start` has an alias](page-charts-mislead.md) | fixed | new, in `6bb287f8` |
| [The page's CSV of an exact answer hides that records were skipped](page-export-hides-skipped-records.md) | fixed | new, in `6bb287f8` |
| [The page shows a rounded value with ± 0](page-rounded-value-has-no-margin.md) | fixed | new, in `6bb287f8` |
| [The page says that records are left out for any warning](page-warning-reads-as-omission.md) | fixed | new, in `6bb287f8` |
| [Keys that are not UTF-8 are merged into one](programs-bytes-merged.md) | fixed | tables 21 |
| [A program drops records if something deletes only a task's own temporary files](programs-cleaner-drops-records.md) | fixed | new, in `6bb287f8` |
| [A Python counter is lost after a `print` with no newline](programs-counter-after-print.md) | fixed | tables 27 |
| [A Python counter is lost if its amount is a float, or its name has a line break](programs-counter-name-or-amount.md) | fixed | new |
| [A pipeline that discards its errors drops records if its temporary file is deleted, or its disk is full for a moment](programs-discarded-error-hides-a-loss.md) | **open** | new |
| [A Python job makes separate groups of equal keys of different types, such as `0` and `0.0`](programs-equal-keys-are-split.md) | fixed | new |
| [A Python reducer of batches gets whole float keys as a column of integers, and fails on large ones](programs-float-keys-in-batches.md) | fixed | new |
| [A pipeline's exact answer lacks records if its node's disk is full](programs-full-disk-drops-records.md) | fixed | new |
| [Where `ptrace` is forbidden, a killed member of a pipeline shortens an exact answer](programs-killed-member-without-ptrace.md) | fixed | new, in `6bb287f8` |
| [A command of a pipeline that is killed cuts an exact answer short, unless it is the last](programs-killed-pipeline-member.md) | fixed | new |
| [A counter is lost if standard error passes through a filter](programs-late-counter-lost.md) | fixed | new |
| [What a command's child writes after the command exits is lost](programs-late-output-lost.md) | fixed | tables 15 |
| [A program's exact answer lacks records if a running node's folder is lost](programs-lost-folder-drops-records.md) | fixed | new, in `6bb287f8` |
| [`--output` writes the result of `from_unixtime` to Parquet as an integer](programs-output-seconds-as-integers.md) | fixed | new |
| [`--output` writes NULL for infinity, NaN and the empty string](programs-output-writes-null.md) | fixed | tables 16 |
| [Python's `files=` keeps only the last of the files that have one name](programs-python-files-of-one-name.md) | fixed | new |
| [Python jobs turn decimals and NumPy numbers into strings](programs-python-numbers-become-text.md) | fixed | tables 5 |
| [A node that wakes writes `_SUCCESS` into an output in S3 that its user has taken away](programs-woken-node-marks-an-empty-output.md) | fixed | new |
| [A sample keeps a CSV file's rows in their old columns after the header that it borrows has changed](samples-borrowed-header-changes.md) | fixed | samples, by reading |
| [A saved table's part that is damaged before its job ends is sealed as it is](saved-damage-before-the-seal.md) | fixed | what is left of `saved-tables-have-no-checksums` |
| [A table that is dropped while the store is away comes back, if etcd is lost before the store returns](saved-drop-is-confirmed-without-its-copy.md) | fixed | what is left of `saved-names-are-lost-with-etcd` |
| [A new cluster inherits dropped tables or a stranger's, or misses its own](saved-inheritance-takes-the-wrong-tables.md) | fixed | new, and never released |
| [A job is `finished` before its table is saved, and stays so if it never is](saved-job-finishes-before-its-change.md) | fixed | new, in `6bb287f8` |
| [After a move, a saved table that lacks a file is answered without it](saved-moved-table-lacks-a-file.md) | fixed | new, in `6bb287f8` |
| [A saved table forgets that a column is JSON or a `HUGEINT`, so `TRY_CAST` gives NULL and a median is rounded](saved-table-forgets-json-and-hugeint.md) | **open** | new |
| [A flipped bit in a saved table or an upload gives another exact answer](saved-tables-have-no-checksums.md) | fixed | new, in `6bb287f8` |
| [A sink can commit a window to Kafka twice, if its node dies just after a commit and Kafka later forgets the offset](sinks-forgotten-offset-repeats-a-window.md) | fixed | new, in `6bb287f8` |
| [In an expression in `ORDER BY`, an alias hides the column of the same name](sql-alias-hides-column.md) | fixed | sql 13 |
| [An alias hides a column in `ORDER BY` if a subquery has an aggregate](sql-alias-wins-beside-a-subquery.md) | fixed | new |
| [Arithmetic on a Parquet timestamp in milliseconds is cut to milliseconds](sql-arithmetic-cut-to-milliseconds.md) | fixed | new |
| [`array_remove` and `array_replace` change only the first match](sql-array-remove-differs.md) | fixed | new, in `6bb287f8` |
| [In a query's time zone, a function reads a bare text argument as UTC](sql-bare-text-argument-is-utc.md) | fixed | new, in `6bb287f8` |
| [`encode(x, 'base64')` leaves out the padding](sql-base64-lacks-padding.md) | fixed | new |
| [`cast_to_type` truncates where `CAST` rounds](sql-cast-to-type-truncates.md) | fixed | new |
| [A cast to `BOOLEAN`, or a `TRY_CAST`, in a filter selects the wrong rows](sql-casts-in-filters.md) | fixed | sql 17 |
| [A continued table rounds its stream's numbers, or drops a struct's member that differs in case](sql-continued-table-loses-values.md) | fixed | new, in `6bb287f8` |
| [`to_timestamp`, `to_date` and `from_unixtime` mix UTC with local times](sql-conversions-mix-utc-and-local.md) | fixed | new, in `6bb287f8` |
| [Some correlated subqueries lose a `HAVING`, a `DISTINCT` or the row of an empty total, or repeat outer rows](sql-correlated-forms.md) | fixed | sql 8 |
| [A correlated subquery that has a join confuses columns of one name](sql-correlated-names.md) | fixed | sql 2 |
| [`date_diff` of a `DATE` and a text literal keeps the literal's time of day](sql-date-diff-text-beside-a-date.md) | fixed | new |
| [On the PostgreSQL port, `day BETWEEN $1 AND now()` refuses JDBC's dates, and loses its first day if `$1` has a time](sql-date-parameter-becomes-a-timestamp.md) | fixed | new |
| [A `sha256` that is cast to bytes, or compared with them, is taken for its hexadecimal text, as in DuckDB but not in PostgreSQL](sql-digest-is-encoded-twice.md) | fixed | new |
| [`'0930'::TIME` is 930 microseconds after midnight](sql-digits-read-as-a-time.md) | fixed | new |
| [Four functions give a value where NULL is due, and `len` of a list of structs fails](sql-edge-values-differ.md) | fixed | new |
| [After a grouped subquery is joined and grouped again, a later `DISTINCT`, join, or key of `GROUP BY` or `ORDER BY` is dropped](sql-false-unique-keys.md) | fixed | new |
| [A filter above a grand total leaves a row of zeros](sql-filter-below-total.md) | fixed | sql 3 |
| [A filter on a `UNION ALL` of three branches may test another column than the one that a branch selects](sql-filter-on-union-reads-another-column.md) | fixed | new |
| [In a query's zone, a `RANGE` frame over instants counts UTC's months](sql-frame-counts-months-in-utc.md) | fixed | new |
| [A `RANGE` frame of months has the wrong rows at a month's end](sql-frame-of-months.md) | fixed | new, in `6bb287f8` |
| [A `RANGE` frame that ends past its type's limit takes in the rows with NULL keys](sql-frame-past-its-type.md) | fixed | new, in `6bb287f8` |
| [Some functions give a wrong value, such as `extract(minute FROM a - b)`](sql-function-values.md) | fixed | sql 14 |
| [`sqrt` of a `FLOAT` has seven digits, `trunc` of a `BIGINT` sixteen, and lengths of lists cannot be subtracted](sql-functions-in-narrow-types.md) | fixed | new |
| [`trim`, `lower`, `\w`, `string_to_array` and `sha256` give other values than DuckDB's](sql-functions-of-text-differ.md) | fixed | new |
| [`round` and `trunc` of the greatest double to negative digits can give 0](sql-greatest-double-cut-to-zero.md) | fixed | new |
| [A total under `GROUP BY ALL` has no row for an empty input, if its select list has a constant and a subquery](sql-group-by-all-beside-a-subquery.md) | fixed | new |
| [Grouping sets of over 64 keys merge groups](sql-grouping-sets-overflow.md) | fixed | new, in `6bb287f8` |
| [`ifnull` of a `UBIGINT` and a signed integer is a `FLOAT`](sql-ifnull-is-a-float.md) | fixed | new |
| [`'1 hour 30'::interval` is 30 months longer than an hour, and so is such a parameter with a cast](sql-interval-cast-ends-in-months.md) | fixed | new |
| [A condition that tells `-0.0` from `0.0` is applied to both sides of a join on floats](sql-join-copies-sign-of-zero.md) | fixed | new |
| [Two correlated conditions inside a derived table can be tested on each other's columns](sql-lifted-conditions-swap.md) | fixed | new |
| [A `WITH` query that has a `LIMIT` gives other rows at each use](sql-limit-differs-at-each-use.md) | fixed | sql 9 |
| [`floor(log(1000))` is 2](sql-log-of-a-power-of-ten.md) | fixed | new |
| [A sort key or an `unnest` is taken for another expression that differs only in casts or brackets](sql-lookalike-expressions.md) | fixed | new |
| [The `median` of a `HUGEINT`, or of `ifnull` of a `UBIGINT` and 0, loses its fraction](sql-median-of-a-hugeint-is-cut.md) | fixed | new |
| [The `median` of a `DECIMAL(38,0)` is rounded beyond 15 digits](sql-median-of-a-long-decimal-is-rounded.md) | fixed | new |
| [A subquery's struct is read as an outer table of its name, if another subquery reads that table past a column of that name](sql-member-is-read-as-an-outer-column.md) | fixed | new |
| [`m."Key"` reads the entry `key`, `count_if` sums integers, and `GROUP BY ALL` loses the total of an empty table](sql-misread-syntax.md) | fixed | sql (seen, with no test) |
| [A month becomes 30 days beside a difference of two timestamps](sql-months-beside-a-difference.md) | fixed | new |
| [Text inside a row, a list or a struct is rounded for a comparison](sql-nested-text-is-rounded.md) | fixed | new |
| [Rare values of `UNPIVOT`, `TRY_CAST` of JSON, `try_strptime` and `date_diff` differ from DuckDB's](sql-new-forms-differ-rarely.md) | fixed | new |
| [`now()` is the time of the node that takes the submit, even if its clock is wrong](sql-now-by-a-wrong-clock.md) | fixed | new |
| [`AT TIME ZONE` shifts `now()` and `to_timestamp(n)` the wrong way](sql-now-is-a-local-time.md) | fixed | new |
| [`=` in a `WHERE` is true of two NULLs after a join whose NULLs match](sql-null-equals-null.md) | fixed | sql 4 |
| [`NULL = ANY` of an empty list is NULL](sql-null-in-an-empty-list.md) | fixed | new |
| [On the PostgreSQL port, a column or an expression that is cast to a bare `numeric` is rounded to 12 decimal places](sql-numeric-column-rounds.md) | fixed | new |
| [In a `UNION`, or if it is computed for `date_diff`, bare text loses its offset beside a stream's or a text file's time](sql-offset-dropped-outside-comparisons.md) | fixed | new |
| [`ORDER BY (2) DESC LIMIT 1` gives an arbitrary row](sql-ordinal-in-brackets.md) | fixed | new |
| [Inside some correlated subqueries, an outer `-0.0` is read as `0.0`](sql-outer-negative-zero.md) | fixed | new |
| [Arithmetic on constants, and a window's sum of wide decimals, wrap around](sql-overflow-wraps.md) | fixed | sql 16 |
| [On the PostgreSQL port, a parameter beside a date plus an interval loses its time of day](sql-parameter-loses-its-time-of-day.md) | fixed | new |
| [On the PostgreSQL port, a parameter of `03:00:00 PM` is 3 a.m., and `12-01-2026` is in the year 12](sql-parameter-tail-dropped.md) | fixed | new |
| [A parameter in a `UNION` or beside `sqrt`, a cast beside a catalog function, `a < b BETWEEN` and a constant `GROUP BY ALL` give other values](sql-parameters-and-rare-forms-differ.md) | fixed | new, in `6bb287f8` |
| [A `%` pattern in `to_timestamp` or `--date-format` drops or misreads a part of the time](sql-pattern-drops-part-of-a-time.md) | fixed | new, in `6bb287f8` |
| [A percentile of a `HUGEINT` is rounded and printed as a decimal, where DuckDB has a double](sql-percentile-of-a-hugeint-is-a-decimal.md) | fixed | new |
| [`ORDER BY` an expression of two columns that are not selected gives random rows on a cluster](sql-plans-differ-between-nodes.md) | fixed | sql 1 |
| [On the PostgreSQL port, some parameters and patterns change their meaning](sql-postgres-parameters.md) | fixed | sql 15 |
| [`range` of dates loses its last step](sql-range-loses-its-last-step.md) | fixed | new, in `6bb287f8` |
| [A `RANGE` frame has rows from outside it if its offset is finer than the sort key](sql-range-offset-rounded.md) | fixed | new |
| [A backward `list_slice` whose step is not a plain number, and rare spellings of an interval, differ from DuckDB's](sql-rare-values-differ.md) | fixed | new |
| [A backslash in a regular expression matches other rows](sql-regex-backslash-becomes-an-escape.md) | fixed | new, in `6bb287f8` |
| [A second use of a query turns the `RANGE` frame of `first_value` into `ROWS`](sql-repeated-frame-loses-its-peers.md) | fixed | new, in `6bb287f8` |
| [A subquery's `ORDER BY` is lost below a window or `unnest`, so a "top 3" has other rows](sql-repeated-query-loses-its-order.md) | fixed | new, in `6bb287f8` |
| [In some rare forms, `INTERSECT` and `EXCEPT` of unlike numbers still differ from DuckDB's](sql-set-operation-is-not-always-widened.md) | fixed | new |
| [`INTERSECT` and `EXCEPT` keep the left side's type, so a value's text can be wrong, and a row can come twice](sql-set-operation-keeps-left-type.md) | fixed | new |
| [`least` of a negative zero, a union of `FLOAT` and a decimal, two uses of `HUGEINT`, and two spellings of an interval give other values than DuckDB](sql-signed-zero-unions-and-hugeints.md) | fixed | new, in `6bb287f8` |
| [A value changes silently when it is converted, as in `WHERE dt > 2024-01-01`](sql-silent-conversions.md) | fixed | sql 12 |
| [A subquery in `ORDER BY` is taken for a selected column that has its name](sql-sort-subquery-taken-for-a-column.md) | fixed | new |
| [A correlated subquery in a join's `ON` reads the wrong table, or is refused](sql-subquery-in-join-condition.md) | fixed | new |
| [A subquery's `ORDER BY` is dropped, so that a wrapped top three is the bottom three](sql-subquery-order-dropped.md) | fixed | sql 5 |
| [A subquery with no alias hides an outer mention of its table, so a correlation is lost](sql-subquery-without-alias-hides-an-outer-table.md) | fixed | new |
| [Text that is compared with a decimal is rounded to that decimal's digits](sql-text-is-rounded-beside-a-decimal.md) | fixed | new, in `6bb287f8` |
| [`time_bucket` starts weeks on Saturday, or months on the 3rd, unless its width is a plain literal](sql-time-bucket-origin.md) | fixed | sql 11 |
| [A timestamp cast to text had a `T`, and so compared wrongly with other text](sql-timestamp-as-text-has-a-t.md) | fixed | new |
| [`trunc` of a float to negative digits is wrong: `trunc(1e11, -11)` is 0](sql-trunc-to-negative-digits.md) | fixed | new |
| [`//` keeps a fraction after arithmetic on a `UBIGINT` or on a list's length](sql-unsigned-arithmetic-is-divided-as-a-float.md) | fixed | new |
| [On the PostgreSQL port, a parameter of no stated type can be rounded to the scale of a decimal beside it](sql-untyped-parameter-rounded.md) | fixed | new |
| [`SELECT *` puts the column of a `USING` join in a place that depends on the names of the tables](sql-using-column-moves.md) | fixed | sql 10 |
| [Over a window, a percentile is right to only six digits, and a mean of decimals is summed in floats](sql-window-aggregates-inexact.md) | fixed | new |
| [A window function in a `WITH` query or below a correlated subquery has other values at each use, so rows are lost](sql-window-differs-at-each-use.md) | fixed | new, in `6bb287f8` |
| [`nth_value(x, -1)` counts from the frame's end, and `regr_avgx` of an infinity is NaN](sql-window-functions-at-their-edges.md) | fixed | new |
| [Zeros and NaNs inside lists compare by their bits, and -0.0 loses its sign](sql-zeros-and-nans.md) | fixed | sql 18 |
| [In any time zone but UTC, the stream's half of a continued table is moved by the zone's offset](sql-zone-moves-a-continued-table.md) | fixed | new, in `6bb287f8` |
| [A `stat` that fails in a shared folder can give a reader another version of a window, or fail a query](store-failed-stat-passes-for-a-lost-object.md) | fixed | new |
| [Good Avro messages are rejected if an enum has more symbols than their batch has bytes](streams-avro-enum-is-too-long.md) | fixed | new, in `6bb287f8` |
| [An Avro time that is out of range is stored as an error message](streams-avro-time-becomes-an-error-text.md) | fixed | new, in `6bb287f8` |
| [An Avro chunk of the release before replays with other values](streams-avro-time-replays-otherwise.md) | fixed | new |
| [A stream that is created at a node with a fast clock goes on trusting its topic's producers](streams-created-by-a-wrong-clock.md) | fixed | new |
| [On an existing topic, a deposed Kafka leader makes records late, or stops the stream for good](streams-deposed-kafka-leader.md) | fixed | streams 7 |
| [On an existing topic, a deposed Kafka leader is believed if a follower is cut off with it](streams-deposed-leader-with-follower.md) | fixed | new |
| [In an existing Kafka topic, a producer that was fast by more than `--ahead` makes records from before the stream's creation late](streams-fast-producer-in-history.md) | fixed | new |
| [A flipped bit in a stream's table, or in a table of windows, gives a wrong exact answer](streams-flipped-bit-in-table.md) | fixed | streams 6 |
| [A batch counts twice if a node that had a copy of it freezes until the key has expired](streams-frozen-node-doubles-a-batch.md) | fixed | streams (by reading) |
| [A sender that meets several frozen nodes in a row seems silent, so the rest of its old records are late](streams-frozen-nodes-hold-up-a-sender.md) | fixed | new |
| [After a machine sleeps, good records are called `future` for up to 10 s](streams-future-after-suspend.md) | fixed | streams 13a |
| [If no clock answers just as a machine wakes, good records are called `future` for 10 s](streams-future-until-the-next-sync.md) | fixed | new |
| [A halted stream's table answers as if it were whole](streams-halted-table-looks-whole.md) | fixed | new |
| [A resend counts twice before its expiry, once 500,000 other batches have reached its partition](streams-key-is-forgotten-early.md) | fixed | new, in `6bb287f8` |
| [A resent batch can count twice if the cluster's clock ran over an hour ahead without the watermark, was set back, and the sequencer then changed](streams-key-lost-when-clock-set-back.md) | fixed | new |
| [A batch still counts twice after a freeze of over three hours, or one that outlasts `--history`, or a suspend](streams-long-freeze-doubles-a-batch.md) | fixed | new |
| [Misdated records in a backlog with brokers' timestamps make good records late](streams-misdated-backlog-moves-watermark.md) | fixed | new |
| [An embedded log whose disk has room for a probe, but not for a batch, makes the rest of a load of old records late](streams-nearly-full-log-taken-for-silence.md) | fixed | new |
| [A flipped bit gives a wrong exact answer if it is in a stream's file that `96875c7` wrote](streams-old-files-have-no-checksums.md) | fixed | new |
| [An outage of a few seconds during a load of old records makes all the rest late](streams-outage-taken-for-silence.md) | fixed | streams 3 |
| [A pause of 8 s in a load of old records makes the rest of them late](streams-pause-makes-a-load-late.md) | fixed | new |
| [A stream of format 4 that is recovered before its migration is never sealed, so damage to its files goes unseen](streams-recovered-before-sealing.md) | fixed | new, in `6bb287f8` |
| [The 30 s of refusals after a long freeze make the rest of a load of old records late](streams-refusals-after-freeze-taken-for-silence.md) | fixed | new |
| [A send that is repeated after `--add-columns` counts twice, or gets 409](streams-resend-after-new-columns.md) | fixed | new, in `6bb287f8` |
| [A resend calls its stored records rejected, if the batch was acknowledged just before `--add-columns`](streams-resend-calls-stored-records-rejected.md) | **open** | new |
| [A resent batch counts twice if a stopped stream's log lost it after it was salvaged](streams-salvaged-key-is-forgotten.md) | fixed | new |
| [One broker with a slow clock makes good records of an existing topic `future`](streams-slow-broker-makes-records-future.md) | fixed | new |
| [A batch that takes longer than `--idle` to arrive makes the rest of a load of old records late](streams-slow-upload-taken-for-silence.md) | fixed | new |
| [A table that is added while a stream or a query of its name is being made hides it](streams-table-races-for-the-name.md) | fixed | new |
| [An embedded log that can be read but not written makes the rest of a load of old records late](streams-unwritable-log-taken-for-silence.md) | fixed | new |
| [A stored batch that is sent again after the upgrade can be told that it does not count](streams-upgrade-changes-a-batchs-digest.md) | fixed | new |
| [Adding a table again takes in half of a text file that is being written](tables-adding-again-takes-half-a-file.md) | fixed | new, in `6bb287f8` |
| [Amounts and times that are read as text are ordered by their letters, often with no warning](tables-amounts-are-ordered-as-text.md) | fixed | new, in `6bb287f8` |
| [Half a line of another user's open text file counts as a record](tables-anothers-open-file-is-whole.md) | fixed | new, in `6bb287f8` |
| [`chmod`, a hard link or a rename makes a recognised compaction count twice](tables-chmod-undoes-a-compaction.md) | fixed | new, in `6bb287f8` |
| [A compaction of an earlier compaction's output drops rows, or counts them twice](tables-compaction-of-an-output.md) | fixed | new, in `6bb287f8` |
| [CSV with CR line endings counts no rows, or hangs `table add`](tables-csv-cr-line-endings.md) | fixed | tables 14 |
| [Among several CSV files, one's first record is taken for a header, and the rest of that file is hidden](tables-csv-header-guessed-per-file.md) | fixed | tables 3 |
| [Without `--header`, the first line of a lone CSV file can still be misjudged, so that a count is off by one](tables-csv-lone-first-line.md) | fixed | tables 3 |
| [Spark's CSV is mangled, and a stray quote swallows records](tables-csv-text-after-quote.md) | fixed | tables 4 |
| [A CSV column of times of day, or of dates like `2026/01/02` or `2026-12-31 9:05:00`, is compared as text unless `--schema` types it](tables-csv-times-stay-text.md) | fixed | new |
| [A title above a CSV header, and a spreadsheet's empty rows, are counted as records](tables-csv-titles-and-empty-rows-are-records.md) | fixed | new |
| [A cut-over that is finer than the history's times loses the rows of one tick](tables-cut-over-within-a-tick.md) | fixed | new |
| [Under a declared schema, a CSV file's columns are swapped, or one is taken for another](tables-declared-position-against-headers.md) | fixed | new |
| [A declared schema gives a column another value](tables-declared-schema-changes-values.md) | fixed | tables 20 |
| [A declared type turns a value into another: a number into a date, or a large float into infinity](tables-declared-type-invents-values.md) | fixed | new |
| [Adding a table again by a path with `..` drops its options and its stream](tables-dotted-path-drops-options.md) | fixed | new, in `6bb287f8` |
| [A CSV header such as `depot,2025,2026` counts as a record, with a warning](tables-doubtful-header-counts.md) | fixed | new, in `6bb287f8` |
| [With `--header first`, the expiry of the first file silently drops a record of the next](tables-expired-header-takes-a-record.md) | fixed | new |
| [An append of repetitive rows beside an expiry is taken for a compaction](tables-expiry-looks-like-a-compaction.md) | fixed | new, in `6bb287f8` |
| [One Parquet file of floats rounds the other files' decimals, and so merges long ids](tables-float-file-rounds-decimals.md) | fixed | new |
| [Long ids are merged because their column is taken for floats](tables-floats-merge-ids.md) | fixed | new |
| [A glob reads an Iceberg table's files as plain Parquet, deleted rows and all](tables-glob-steps-around-a-log.md) | fixed | new |
| [A file that grows during a compaction fails its table, and may then count twice](tables-grown-file-of-a-compaction.md) | fixed | new, and never released |
| [An HDFS file that a writer still has open is read to its last full block, torn record and all](tables-hdfs-file-still-open.md) | fixed | new |
| [An HDFS file that is replaced by one with the same size, time, start and end is read as it was](tables-hdfs-middle-overwritten.md) | fixed | tables 17 |
| [An HDFS file that is replaced by one of the same size and time is read as it was, even after `table add`](tables-hdfs-overwrite-unseen.md) | fixed | tables 17 |
| [A hidden file with `=` in its name, or a hard link, is counted](tables-hidden-file-or-link-counts.md) | fixed | new, in `6bb287f8` |
| [An Iceberg table's data folder is read as plain Parquet if its log is elsewhere, though its files say that they are Iceberg's](tables-iceberg-data-path.md) | fixed | new |
| [A link to a folder of the same table counts it twice](tables-link-counted-twice.md) | fixed | tables 18 |
| [A Delta Lake or Iceberg table whose log is kept elsewhere is read as plain Parquet, deleted rows and all, unless its files are marked as Iceberg's](tables-log-kept-elsewhere.md) | no bug | new |
| [A compaction counts twice if its writer shortens the bounds of text otherwise](tables-loose-bounds-hide-a-compaction.md) | fixed | new, in `6bb287f8` |
| [A compaction counts twice once its table is added again without its index](tables-lost-index-forgets-compactions.md) | fixed | new, in `6bb287f8` |
| [One value in a new JSON file turns a struct's member, or a list's items, into text in silence](tables-member-turns-into-text.md) | fixed | new |
| [A new file that is moved inside its table during a listing is missed](tables-moved-new-file-is-missed.md) | fixed | new, in `6bb287f8` |
| [A column whose name differs in case between files is read as NULL](tables-names-in-another-case.md) | fixed | tables 1 |
| [INT96 timestamps and intervals inside a struct or a list are wrong](tables-nested-int96-and-interval.md) | fixed | tables 12 |
| [A UUID inside a struct or a list, an `ENUM`, and a categorical duration are read from Parquet as bytes or integers](tables-nested-uuid-and-enum.md) | fixed | new |
| [An exact answer leaves out files that arrived after `table add`, and does not say so](tables-new-files-unmentioned.md) | fixed | tables 19 |
| [A file with new rows can be left out as a compaction](tables-new-rows-pass-for-a-compaction.md) | fixed | new, in `6bb287f8` |
| [An upgrade or a restore changes a CSV table's amounts, once the file that showed its decimal mark has expired](tables-notation-is-forgotten.md) | fixed | new |
| [A table that was added before the upgrade still believes the Parquet bounds of an unknown writer](tables-old-index-keeps-unknown-bounds.md) | **open** | new, in `6bb287f8` |
| [One value overrules `--date-format`, or moves a column's other times](tables-one-value-overrules-a-column.md) | fixed | new, in `6bb287f8` |
| [Partition values that are not UTF-8 are merged into one](tables-partition-bytes-merged.md) | fixed | new |
| [A pipe is read as an empty file](tables-pipe-read-as-empty.md) | fixed | tables 13 |
| [A text file that is rewritten at the same size is read with its old contents' decimal mark and order of dates](tables-rewrite-of-one-size-keeps-its-notation.md) | **open** | new |
| [A JSONL file that is written again in place can be left out with no warning](tables-rewritten-jsonl-is-dropped.md) | fixed | new, in `6bb287f8` |
| [A CSV row of only NULLs is dropped, even from Firstlight's own `--output`](tables-row-of-nulls-is-dropped.md) | fixed | new, in `6bb287f8` |
| [Once its stream is dropped, a table is continued by a saved table of that name, in a query that reads both](tables-saved-table-continues-a-history.md) | fixed | new |
| [If a file has the columns `id` and `ID`, a query of `"ID"` silently reads `id`](tables-second-spelling-reads-the-first.md) | fixed | new |
| [With a clock that is two seconds out, an exact answer holds part of a file that is still growing](tables-skewed-clock-takes-a-growing-file.md) | fixed | new |
| [Records that are skipped in a joined or united table are not reported](tables-skipped-records-unreported.md) | fixed | tables 8 |
| [A space after each comma of a CSV file stays in the text, and so do the quotes after it](tables-space-after-commas-stays.md) | fixed | new, in `6bb287f8` |
| [A new file that is moved between the requests of a store's listing is missed](tables-store-listing-misses-a-moved-file.md) | fixed | new, in `6bb287f8` |
| [`WHERE day = 2` misses the folder `day=2` if its files store another day](tables-stored-column-beats-folder.md) | fixed | tables 22 |
| [A time in CSV or JSON loses its digits after the microsecond](tables-text-loses-nanoseconds.md) | fixed | new |
| [A file that expires, or a new one, can turn a text column into numbers, which merges codes or makes them NULL](tables-text-turns-into-numbers.md) | fixed | new |
| [Dates such as `30/12/2026`, numbers beside an `NA` or with a decimal comma, and nested JSON are silently text](tables-text-values-compared-as-text.md) | fixed | new |
| [A CSV file's `Total` line doubles a sum, with a warning](tables-total-line-counts.md) | fixed | new, in `6bb287f8` |
| [Subtotals, and totals above a closing note, inflate a sum](tables-totals-above-the-last-line-count.md) | fixed | new, in `6bb287f8` |
| [Totals that are no exact sum count with no warning, and the empty row above totals counts](tables-totals-lose-their-warning.md) | fixed | new, in no release |
| [Wrong Parquet bounds from a writer that is not known to be bad give a wrong exact answer](tables-unknown-writers-bounds-are-believed.md) | fixed | new, in `6bb287f8` |
| [A zone that `%Z` cannot resolve makes a column of times text, with no warning](tables-unknown-zone-makes-times-text.md) | fixed | new |
| [Adding a table again while the store refuses its index forgets a compaction](tables-unreachable-index-forgets-compactions.md) | fixed | new, in `6bb287f8` |
| [Rows count twice during a folder's compaction that changes a value, copies one file, or is in a large partition](tables-unrecognised-compactions.md) | **open** | new, in `6bb287f8` |
| [A compaction that takes two steps between checks is refused, or counts twice](tables-unseen-steps-of-a-compaction.md) | fixed | new, and never released |
| [`--until-error` ends with an estimate of files that were replaced](tables-until-error-replaced-files.md) | fixed | tables 10 |
| [Values and JSON keys that inference did not see are altered or dropped](tables-values-beyond-inference.md) | fixed | tables 7 |
| [In a text table of over 256 MiB, numbers and dates that the survey missed are misread in silence](tables-values-beyond-the-survey.md) | fixed | new, in `6bb287f8` |
| [Wrong statistics in a Parquet footer give a wrong exact answer](tables-wrong-parquet-bounds.md) | fixed | new |
| [A query's zone moves the times of Parquet files that are not of their column's kind](tables-zone-moves-the-other-kind-of-file.md) | fixed | new |
| [One Parquet file with zoned times moves the hours and days of a table's other files](tables-zoned-file-moves-the-others.md) | fixed | new, in `6bb287f8` |
| [One new partition folder with an offset moves the other partitions' days, in a time zone](tables-zoned-folder-moves-the-others.md) | fixed | new |
| [`AT TIME ZONE` shifts the wrong way on a CSV or JSON column whose times end in `Z` or an offset](tables-zoned-text-is-a-local-time.md) | fixed | new |
| [An upgrade changes a running query's casts to `INTERVAL`, and the maps in its published windows](upgrade-intervals-and-maps-change.md) | fixed | new, and never released |
| [Once a stream has been live, a sender that falls behind or goes offline has its records called late, whatever `--idle` says](windows-clock-followed-without-silence.md) | fixed | windows 3 |
| [A continuous query starts on a joined table that lacks a file, and shows none of its warnings](windows-drop-their-tables-warnings.md) | fixed | new, in `6bb287f8` |
| [An alert for silence never fires if it counts after `DISTINCT ON` or `unnest`, or groups by `window_start, ROLLUP(…)`](windows-empty-window-loses-its-total.md) | fixed | new |
| [A window that fits a node alone is published as an error because of another job's memory](windows-fail-for-anothers-memory.md) | fixed | new, in `6bb287f8` |
| [A window whose records failed to map only once could be published without those records](windows-failure-known-to-one-partition.md) | fixed | new |
| [After `stream resume`, windows can lack a record that the stream's table has as on time](windows-lack-a-salvaged-record.md) | fixed | new, in `6bb287f8` |
| [`lag` or a running sum over `window_start` is accepted in a continuous query, and gives nonsense](windows-lag-sees-one-window.md) | fixed | new |
| [A backfill is late if its very first batch is mostly dated now, and a pause follows it](windows-lone-misdated-first-batch.md) | fixed | new |
| [An outage of over 30 s of a service that a program calls for only some records gives a window a final error](windows-long-partial-outage-is-final.md) | **open** | new, in `6bb287f8` |
| [In a stream of one partition, a misdated first batch makes the rest of a backfill late](windows-misdated-first-batch-of-one-partition.md) | fixed | new |
| [A misdated record among a stream's first batches makes the rest of a backfill late](windows-misdated-first-record.md) | fixed | new |
| [One misdated record makes the rest of a backfill late](windows-misdated-record-moves-watermark.md) | fixed | windows 3 |
| [After etcd is lost, a reader that resumes a query by name skips windows, if the new query has already published as many as it had read](windows-numbers-repeat-after-recovery.md) | fixed | new |
| [After a restore with an accepted loss, windows' numbers are used again, and a Kafka sink skips new windows](windows-numbers-reused-after-a-restore.md) | fixed | new, in `6bb287f8` |
| [After a restore of both stores, a stream whose existing topic has expired meanwhile uses windows' numbers again](windows-numbers-reused-over-an-expired-topic.md) | **open** | what is left of `streams-restore-is-not-always-refused` |
| [`stream recover` accepts a folder that lacks `window-numbers/`, and windows' numbers are then used twice](windows-recovery-without-their-numbers.md) | fixed | new |
| [A restore of etcd that loses under a second can publish a window again with other rows](windows-reissued-after-restore.md) | fixed | streams 14 |
| [An alert that is submitted again after an early halt publishes windows of the year -262143 for ever](windows-resumed-alert-starts-at-the-least-time.md) | fixed | new, in `6bb287f8` |
| [A running total or `lag` can silently see only its own window](windows-running-total-sees-one-window.md) | fixed | new, in `6bb287f8` |
| [A short outage of a service that a program calls for only some records gives a window a final error](windows-short-outage-is-final.md) | fixed | new, in `6bb287f8` |
| [`--since 1h` skips windows if the node that takes the submit has a fast clock](windows-since-by-a-wrong-clock.md) | fixed | new |
| [An alert with `--since` leaves out the empty windows at its start](windows-since-skips-first-empty-windows.md) | fixed | new, in `6bb287f8` |
| [A running continuous query keeps an earlier release's wrong meaning, and its status does not say so](windows-stored-query-keeps-a-wrong-meaning.md) | fixed | new, in `6bb287f8` |
| [A running total that is ordered by the event time can silently see only its own window](windows-total-by-event-time-sees-one-window.md) | fixed | new, in `6bb287f8` |
| [Two misdated batches among a stream's first three make the rest of a backfill late](windows-two-misdated-first-batches.md) | fixed | new |
| [A `TUMBLE` or `HOP` in a `WITH` query that nothing reads gives a continuous query the wrong windows, or the wrong stream](windows-unused-call-sets-the-windows.md) | fixed | new |
| [An upgrade silently restarts a running total, if a subquery is sorted by another function across windows](windows-upgrade-mixes-up-running-totals.md) | fixed | new |

### Crashes and hangs

| Bug | Status | Reported as |
| --- | --- | --- |
| [Adding a table hangs for an hour if its node freezes while it indexes](clients-add-waits-for-a-frozen-node.md) | fixed | new |
| [`cluster up` discards a new option, or stores one with which no node can start](clients-cluster-up-options.md) | fixed | tables 24, tables 25, clients 5 |
| [On Ray, a `cluster up` whose options are refused still replaces the store's keys](clients-ray-refused-variables.md) | fixed | new |
| [On a running Ray cluster, `cluster up` stores an option that parses but stops a node from starting, such as a missing `--config` file](clients-ray-unusable-option.md) | fixed | new |
| [`cluster up` from another shell takes the store's keys from the nodes that start later on Ray](clients-ray-variables.md) | fixed | clients 5 |
| [The page hangs in a seventh tab](clients-seventh-tab.md) | fixed | clients 9 |
| [Python cannot read a struct that has a map before another field](clients-struct-with-map.md) | fixed | clients 20 |
| [A node ended by itself once, 13 s after its start](cluster-node-ends-unexplained.md) | **open** | new, in `6bb287f8` |
| [A node exits if it cannot start a thread, or starts without its store or while a stream is purged](cluster-nodes-exit-at-a-start.md) | **open** | new, in `6bb287f8` |
| [An overloaded etcd can stall a large cluster until it is restarted](cluster-overloaded-etcd-stays-so.md) | **open** | new, in `6bb287f8` |
| [No node starts if an old table has an empty object in S3, its names are damaged, or a revocation cannot be written again](cluster-start-fails-over-what-it-inherits.md) | fixed | new, and never released |
| [Builds whose table was out of reach kept other tables from getting their samples](estimates-stalled-builds.md) | fixed | samples (by reading) |
| [A sample of wide rows made a query run out of memory](estimates-wide-rows.md) | fixed | samples 6 |
| [A rush of queries on a cold table in S3 deadlocks a node until it is restarted](hangs-cold-rush-fills-the-blocking-pool.md) | fixed | new, in `6bb287f8` |
| [A join with two small tables can deadlock on an idle node](hangs-nested-helpers-wait-for-a-permit.md) | fixed | new, in `6bb287f8` |
| [A job waits for as long as its coordinator can renew its lease, but cannot commit](jobs-coordinator-that-cannot-commit-stays.md) | fixed | new |
| [A job with a large result waits for as long as its coordinator alone cannot reach the shared store](jobs-cut-off-coordinator-keeps-its-last-write.md) | fixed | new |
| [Several greedy queries at once can take a node past twice its budget](jobs-failed-query-keeps-its-memory.md) | fixed | new |
| [A job that must map a very large block again may never finish](jobs-huge-block-is-never-recomputed.md) | fixed | suite 1 |
| [A job whose state etcd refuses hangs, and cannot be cancelled](jobs-job-state-too-large.md) | fixed | protocol 5 |
| [One job that is late with a refresh takes all of a node's time, and under load refreshes come over 10 s apart](jobs-late-job-takes-the-node.md) | fixed | protocol 1, protocol 4 |
| [The loss of a sample's index fails a running job, and on S3 hangs its client and blocks `table add`](jobs-lost-sample-index.md) | fixed | batch 2, samples 12 |
| [One long query whose text is lost, or out of reach, breaks the list of jobs for everybody](jobs-lost-text-stops-the-list.md) | fixed | new |
| [A job's own mapping starves its estimate, so its refreshes stop](jobs-mapping-starves-its-own-estimate.md) | fixed | protocol 2 |
| [Queries fail when one node's credentials for S3 expire](jobs-one-nodes-credentials-lapse.md) | fixed | new, in `6bb287f8` |
| [One node's wrong clock stops ingest and windows, and fails queries, if the store is S3](jobs-one-wrong-clock-on-s3.md) | fixed | new, in `6bb287f8` |
| [An aggregate of aggregates with millions of outer groups takes a small node far past its memory](jobs-outer-groups-overwhelm-the-coordinator.md) | fixed | new |
| [At four times the capacity, one run had not ended after 14 minutes](jobs-overload-run-never-ended.md) | **open** | new, in `6bb287f8` |
| [A query waits for a sample that is out of reach, though its table is at hand](jobs-query-waits-for-its-sample.md) | fixed | batch 7 |
| [A submit whose plan etcd refuses counts as a running job for an hour](jobs-refused-plan-keeps-its-slot.md) | fixed | protocol (by reading) |
| [On busy cores, a job with large state that loses its only reducer is silent for minutes](jobs-silent-after-losing-a-reducer.md) | **open** | new, in `6bb287f8` |
| [A failed read of a slow store moved its node's reducers, which loaded the store more](jobs-slow-store-feeds-on-itself.md) | fixed | new, in `6bb287f8` |
| [With the store away, a job with `--until-error` never ends if it reads every block before an estimate is tight enough](jobs-until-error-waits-for-the-store.md) | fixed | new |
| [While the store is away, one job that writes to it stops every other query](jobs-waiting-for-a-store-holds-threads.md) | fixed | protocol 3, batch 3 |
| [An idle PostgreSQL session keeps a finished job's memory, and other queries wait an hour for it](memory-ended-job-keeps-its-program.md) | fixed | new, in `6bb287f8` |
| [Two jobs can wait an hour for each other's memory on two nodes, after a takeover](memory-jobs-wait-in-a-circle.md) | fixed | new, in `6bb287f8` |
| [One job's partial results take its coordinator to six times `--memory`, and kill node after node](memory-partial-results-kill-coordinators.md) | fixed | new, in `6bb287f8` |
| [A job whose output on HDFS has a colon in its name never ends](output-hdfs-invalid-name-hangs.md) | fixed | new |
| [The upgrade from format 5 can end a continuous Python mapper of batches as "not deterministic"](programs-batches-differ-across-the-upgrade.md) | **open** | new |
| [A continuous Python mapper of batches ends as "not deterministic" when a chunk is mapped again](programs-batches-differ-on-a-rerun.md) | fixed | new, in `6bb287f8` |
| [One record that says "No space left on device" can stop a continuous command for ever](programs-echoed-words-pass-for-a-full-disk.md) | **open** | new |
| [A query with fatal code kills every node that runs it, and a Rust program that hangs keeps its thread](programs-fatal-code-ends-nodes.md) | **open** | new, in `6bb287f8` |
| [A program that is not deterministic can, rarely, hang when a reducer is rebuilt, where it should fail](programs-second-rebuild-hangs.md) | fixed | new |
| [A hundred bytes of constants wedge or kill a node while the query is planned](security-constant-folding.md) | fixed | security 3 |
| [A deeply nested Parquet file kills every node at `table add`](security-deep-parquet-schemas.md) | fixed | tables 9 |
| [A node that an operator drains comes back, if it was already draining to restart](security-drain-during-a-restart.md) | fixed | new |
| [Long values that a Parquet encoding hides make a node restart](security-encodings-hide-long-values.md) | fixed | new |
| [A small answer with long names kills every node that is asked for it](security-json-outside-the-budget.md) | fixed | security 1 |
| [An error that quotes a long value hangs its job and floods the log](security-long-error-messages.md) | fixed | security 5 |
| [A Parquet file with long values kills the node that reads it or builds its sample](security-long-parquet-values.md) | fixed | security 9 |
| [A job with 2,000 reducers on few nodes keeps them from answering anybody](security-many-reducers.md) | fixed | security 10 |
| [One user's planning keeps out others' submits, and stops all mapping](security-planning-without-shares.md) | fixed | security 14, protocol 9 |
| [One PostgreSQL session can kill its node, or lock everybody out of the catalog](security-postgres-sessions.md) | fixed | security 8, security 15 |
| [A command that signals its parent, or takes too much memory, kills every node after every restart](security-programs-kill-their-node.md) | fixed | security 4 |
| [A batch of records with no time kills a node, if the time's column has a long name](security-rejections-repeat-a-long-name.md) | fixed | new |
| [A node that must restart comes back after being told to stop, or dies if its file was replaced](security-restart-at-the-wrong-time.md) | fixed | new |
| [A step that ignores the memory alarm or a cancel kills or wedges its node](security-runaway-threads.md) | fixed | security 6, security 16 |
| [One acknowledged batch of sparse records kills each node that sequences it](security-sparse-batches.md) | fixed | security 2 |
| [A node that must restart comes back, if it is told to stop in the last moment before that](security-stop-just-before-a-restart.md) | fixed | new |
| [Some functions, `unnest`s and long lists take a node's memory or thread in one step](security-underestimated-steps.md) | fixed | security 6, security 16, sql 6, sql 7 |
| [Clients that do not read their replies hold unlimited memory](security-unread-replies.md) | fixed | security 12 |
| [A new sink sends nothing for as long as others keep its topic busy](sinks-never-start-on-a-busy-topic.md) | fixed | new |
| [A sink sends nothing for as long as its node alone cannot reach Kafka](sinks-stay-on-a-cut-off-node.md) | fixed | new |
| [A correlated subquery fails on an outer column whose type coercion has changed](sql-subquery-reads-a-widened-column.md) | fixed | new |
| [`lpad` with a negative length, a join on two functions of one column, or a huge frame fails inside the engine](sql-valid-query-fails.md) | fixed | sql 19 |
| [Two nodes that accept one loss can make the cluster take its metadata store for restored](store-accepted-twice-condemns-metadata.md) | fixed | new |
| [On a saturated disk, a node on the embedded stores piles up blocked threads](store-saturated-disk-takes-every-thread.md) | fixed | new |
| [A node that is starting exits if etcd is away for 20 s](store-starting-node-gives-up-on-etcd.md) | fixed | new |
| [A damaged page of decisions stops a partition for ever, with no warning](streams-damaged-page-of-decisions.md) | fixed | streams 12 |
| [After a restore of every file but no empty folder, a stream on the embedded log answers 503 for good](streams-log-needs-its-empty-folders.md) | fixed | new |
| [On S3, no node starts even after the loss of a stream's log has been accepted](streams-loss-cannot-be-accepted-on-s3.md) | fixed | new |
| [An old copy of the `--store` folder that is mounted for a moment stops a stream for good](streams-old-copy-halts-a-stream.md) | fixed | new |
| [A store that says 404 for ten seconds halts a stream and ends its queries](streams-passing-404-halts.md) | fixed | new, in `6bb287f8` |
| [A Kafka fetch that takes over 2 s is abandoned and repeated for ever](streams-slow-kafka-fetch.md) | fixed | streams 11 |
| [A restore from before an alteration or a drop leaves its stream stuck, and called `running`](streams-stuck-behind-a-restore.md) | fixed | new, in `6bb287f8` |
| [A log line that cannot be written kills its thread, and acknowledged records never reach the table](streams-task-dies-unnoticed.md) | fixed | streams 1 |
| [A leap second in a TIME, or a far DATE, is accepted and then makes answers unreadable](streams-value-that-cannot-be-shown.md) | fixed | streams 15 |
| [A link that starts to loop holds a table's exact answers for ever](tables-link-loop-holds-answer.md) | fixed | tables (by reading) |
| [An alert over a load stops after 1,000 empty windows](windows-alert-stops-after-a-thousand-empty.md) | fixed | new, in `6bb287f8` |
| [One record of 1970 in a stream's first batch floods an alert with empty windows for days](windows-ancient-record-floods-an-alert.md) | **open** | new, in `6bb287f8` |
| [A continuous query that runs well live cannot catch up on a backlog](windows-backlog-outgrows-memory.md) | fixed | new |
| [A continuous program has no windows for as long as one node alone cannot run its only mapper or reducer](windows-command-stays-on-a-cut-off-node.md) | **open** | new |
| [A continuous command that writes to a `--file` is `running` and silent for ever](windows-command-that-writes-a-file-hangs.md) | fixed | new |
| [A damaged window makes its readers reconnect for ever, with no error](windows-damaged-event-hangs-readers.md) | fixed | new |
| [One far too early timestamp late in a topic's history holds every earlier window open](windows-early-timestamp-holds-a-history.md) | **open** | new, in `6bb287f8` |
| [A continuous program ends as "not deterministic" if a chunk that failed in an outage is mapped again](windows-failed-chunk-ends-a-query-on-a-rerun.md) | **open** | new |
| [A continuous query that aggregates a large joined table's text falls ever further behind](windows-joined-text-falls-behind.md) | fixed | security 7, when its case was run again |
| [A window that is too large only over all its reducers gets no error, and stops its query](windows-large-in-sum-hangs.md) | **open** | new |
| [A query of small hopping windows runs out of memory, and ends, if its watermark jumps](windows-many-hops-close-at-once.md) | **open** | new |
| [One node that is started without `--kafka` ends the cluster's continuous queries](windows-node-without-kafka-ends-queries.md) | fixed | new |
| [An alert that is working off a long silence outlives the drop of its stream](windows-silence-outlives-its-stream.md) | fixed | new |
| [A continuous query that cannot read its running totals, or a stream's file, is `running` and silent for ever](windows-silent-on-lasting-damage.md) | **open** | new, in `6bb287f8` |
| [A large window holds up its query for ever beside other continuous queries' joined tables](windows-too-large-waits-for-ever.md) | **open** | new |
| [An upgrade ends a continuous query that sorts a subquery by a joined column, if that table's file has changed](windows-upgrade-needs-an-uncopied-column.md) | fixed | new |

### Security

| Bug | Status | Reported as |
| --- | --- | --- |
| [The page's CSV file hands formulas to a spreadsheet, and does not say that it lacks rows](clients-page-csv-misleads.md) | fixed | new |
| [Signing out of the page leaves other tabs signed in](clients-sign-out-leaves-tabs.md) | fixed | new |
| [An analyst can make a node restart by cancelling one `regexp_replace` of a long value](security-cancelled-regex-restarts-a-node.md) | fixed | new, in `6bb287f8` |
| [An analyst can make a node restart by cancelling one `regexp_instr` of a long value](security-cancelled-regexp-instr-restarts-a-node.md) | **open** | new, in `3d0ee349` |
| [On the PostgreSQL port, a revoked token starts jobs, and a change after a no-break space passes for a query](security-change-passes-for-a-query.md) | fixed | new, in `6bb287f8` |
| [A job's command can change a table's files or the shared store](security-commands-write-tables.md) | fixed | new |
| [One analyst's many small jobs fill etcd](security-ended-jobs-fill-etcd.md) | fixed | security 13, by reading |
| [`explain` passes the escape sequences in a column's name on to the terminal](security-explain-passes-escapes.md) | fixed | new |
| [One user can take every place for a job by submitting to each node in turn](security-jobs-counted-per-node.md) | fixed | security 18 |
| [An analyst can read the answer to another's query of a temporary table](security-jobs-show-temporary-tables.md) | fixed | new, in `3d0ee349` |
| [An unread `SELECT` stores many times its table](security-large-results-fill-the-store.md) | fixed | security 17 |
| [`SHOW CREATE VIEW` and `DESCRIBE` show a temporary relation to other analysts](security-listings-show-temporary-relations.md) | **open** | new, in `0bbefb63` |
| [An output with a very long path holds a thread for many minutes](security-long-output-paths.md) | fixed | new |
| [One analyst's long queries fill etcd, and break the list of jobs](security-long-queries-fill-etcd.md) | fixed | security 13, protocol 6 |
| [One analyst's unread answers can fill the shared store](security-no-quota-on-stored-bytes.md) | fixed | security 17 |
| [Before Linux 6.12, a command that looks for its node can kill it after every restart](security-old-kernels-let-commands-kill-nodes.md) | **open** | security 4 |
| [One user's open PostgreSQL cursors can take all of a node's memory](security-open-cursors-take-memory.md) | fixed | new |
| [If `--allow-output` is above the store, an analyst can write among the cluster's own objects](security-output-enters-the-store.md) | fixed | new |
| [An analyst can add rows to a table, by writing an output into its folder](security-output-into-a-table.md) | fixed | security, by reading |
| [An output named `_SUCCESS` stops everybody's outputs for good](security-output-named-like-the-marker.md) | fixed | security 11 |
| [One user's PostgreSQL sessions together can take all of a node's memory](security-postgres-sessions-together.md) | fixed | new |
| [A command that looks for its node and kills it does so again after every restart](security-programs-that-seek-out-their-node.md) | fixed | security 4 |
| [On Ray, restarting a node overwrites new secrets with the old ones](security-ray-puts-old-secrets-back.md) | fixed | new |
| [A caller with no token can load etcd through `/readyz`](security-readyz-loads-etcd.md) | fixed | new, in `6bb287f8` |
| [A refused output tells an analyst which files exist on the node](security-refusals-show-files.md) | fixed | security 21 |
| [Each new spelling of a runaway query makes the nodes that it reaches restart again](security-restarts-without-end.md) | fixed | security 6, security 16 |
| [A node that is cut off from etcd still reads for a revoked token, and the token's jobs and sinks run on](security-revocation-has-gaps.md) | **open** | new, in `6bb287f8` |
| [A revoked first token is an administrator's again once etcd is lost](security-revocation-is-lost-with-etcd.md) | fixed | new, in `6bb287f8` |
| [A revoked administrator's token can make a new one at a node whose link to etcd has just healed](security-revoked-before-the-watch-catches-up.md) | fixed | new |
| [A revoked token can finish a request that it held open, and so make a new token](security-revoked-mid-request.md) | fixed | security 19 |
| [As a node's link to etcd heals, a revoked administrator can still make a token by a late body, or cancel another user's query](security-revoked-token-past-the-check.md) | fixed | new |
| [A revoked administrator's token can still replace tables, and drop and create sinks](security-revoked-token-still-changes.md) | fixed | new, in `6bb287f8` |
| [Every user of the machine can read a `--store` folder](security-store-is-readable.md) | fixed | new |
| [An error passes a record's escape sequences on to the terminal](security-terminal-escapes.md) | fixed | security 20 |
| [Windows, logs and outputs count against no quota](security-windows-have-no-quota.md) | **open** | new, in `6bb287f8` |

### Other broken promises

| Bug | Status | Reported as |
| --- | --- | --- |
| [`stream send` fails on valid input with long lines](clients-batch-size.md) | fixed | clients 15, streams (by hand) |
| [A copy of `cluster.json` in another folder no longer reaches a cluster with TLS](clients-copied-manifest-loses-its-ca.md) | fixed | new |
| [Windows that are printed as CSV do not mention skipped or late records](clients-csv-windows-hide-omissions.md) | fixed | new |
| [`BINARY` and `WITH HOLD` are accepted for a cursor, and ignored](clients-cursor-options-are-ignored.md) | fixed | new |
| [A damaged large result is retried for minutes and then blamed on the connection, and a damaged index takes a minute to be named](clients-damaged-result-blames-connection.md) | fixed | tables, seen once |
| [DuckDB's connector, and the ODBC driver's cursors, are refused](clients-duckdb-and-odbc-are-refused.md) | fixed | new, and never released |
| [A command whose output is redirected dies at a hang-up without cleaning up](clients-hang-up-unheard.md) | fixed | new |
| [A cursor `WITH HOLD` outlives a rollback of its `DECLARE` to a savepoint, and a second `DECLARE` silently replaces one](clients-held-cursor-is-replaced-or-kept.md) | **open** | new |
| [A reader that resumes a job by its id in capitals gets 409](clients-id-in-capitals-gets-409.md) | fixed | new |
| [JDBC's `getObject` fails on a column of intervals](clients-jdbc-interval-is-refused.md) | fixed | new |
| [A long run of short bad lines stops a send, and stops it again at every resume](clients-many-bad-lines.md) | fixed | new |
| [A stopped cluster with TLS cannot start once its folder has been moved](clients-moved-cluster-keeps-old-paths.md) | fixed | new |
| [A transaction that began read-only by default can drop a table once it resets that default](clients-new-default-ends-read-only.md) | fixed | new |
| [A client that runs for long dies once the nodes that it first knew have been replaced](clients-new-members.md) | fixed | clients 1 |
| [A prepared statement is refused as changed when a new value gives one computed column another's old name](clients-prepared-values-rename-columns.md) | fixed | new |
| [`cluster down` on Ray reports success and leaves a node running](clients-ray-down.md) | fixed | clients 2 |
| [Starting Ray again soon after losing its head puts a second node on a machine](clients-ray-second-node.md) | fixed | clients 6 |
| [After its first minute, `cluster up` on Ray returns as soon as one node answers, or says that Ray did not answer](clients-ray-up-ends-early.md) | fixed | new |
| [A read-only transaction can drop a table](clients-read-only-drops-a-table.md) | fixed | new, in `6bb287f8` |
| [A `db.send` that is under way has its records rejected once a stream gains an integer column for their whole floats](clients-send-keeps-its-old-columns.md) | **open** | new |
| [JDBC's `setDate` fails against a `TIMESTAMPTZ`](clients-set-date-fails.md) | fixed | new, in `6bb287f8` |
| [The terminal shows an estimate's maximum of text or time as if it were final](clients-text-so-far.md) | fixed | clients 17 |
| [Healthy nodes can lose their leases or jobs on a stalled disk, on starved cores, or as a partition heals](cluster-healthy-nodes-lose-leases.md) | **open** | new, in `6bb287f8` |
| [A node with a mistyped `--store` founds a second cluster, and says that it is ready](cluster-mistyped-store-founds-another.md) | fixed | new, in `6bb287f8` |
| [`cluster up` forgets earlier options, a client can be stranded by a quick change of nodes, and a table and a stream can get one name](cluster-remainders-of-tools.md) | **open** | new, in `6bb287f8` |
| [Under `CUBE` or `ROLLUP`, `--until-error` does not wait for groups of under 0.8% of the rows](estimates-cube-does-not-wait.md) | fixed | new, in `6bb287f8` |
| [Appending a tiny file ended the intervals of every sum over a sampled text table](estimates-lost-census.md) | fixed | new |
| [`avg(epoch(b - a - grace))` has no interval from blocks, if `grace` may have months](estimates-none-for-a-difference-less-an-interval.md) | fixed | new |
| [An estimate that is made again after a takeover can, very rarely, differ in a last digit from the one of the same `seq`](estimates-one-seq-two-versions.md) | **open** | suite 5 |
| [Rows of a skipped block failed a query, if that block was wholly in the sample](estimates-skipped-block-in-sample.md) | fixed | samples 13 |
| [Coverage was off for a small text table with a sample](estimates-text-coverage.md) | fixed | suite 3 |
| [The coverage of a `UNION ALL` left out the branches that were read whole](estimates-union-coverage.md) | fixed | samples 11, batch 6 |
| [A job that has just been accepted is missing from the list](jobs-accepted-job-is-not-listed.md) | fixed | new |
| [Under 80 analysts on four cores, with no fault, a slower machine misses both the 20 s for a first estimate and the 10 s for a refresh](jobs-answers-are-late-under-80-analysts.md) | fixed | new |
| [A running job fails if the store loses both the index of its table's sample and the jobs' copy of it](jobs-both-indexes-are-lost.md) | **open** | batch 2 |
| [A sample's build can take a minute beside queries that refresh often](jobs-builds-starve-beside-deadlines.md) | fixed | new |
| [A client of a busy node that is cut off from its job can wait 40 s for a refresh](jobs-busy-node-is-slow-to-see-a-partition.md) | fixed | new |
| [A cancel takes 30 s and fails the job, if its coordinator has died and its cut has no answer](jobs-cancel-fails-the-job.md) | fixed | protocol 10 |
| [A cancelled job gives up its last estimate while that is still being recomputed](jobs-cancel-gives-up-on-a-slow-recovery.md) | fixed | new |
| [A job that is cancelled just as it outlives its build can start again all the same](jobs-cancelled-job-starts-again.md) | fixed | new |
| [A client waits 2 s for each node on the smaller side of a partition](jobs-client-tries-cut-off-nodes.md) | fixed | batch 9 |
| [A small node's own code can take it past its memory, just after it has released that code](jobs-code-pages-pass-a-small-budget.md) | fixed | new |
| [A node that has drained can be given map tasks in the second before it exits](jobs-drained-node-is-given-work.md) | fixed | new |
| [A query that is still being planned fails if its saved table is replaced or dropped, and its owner then drops a further quota's worth](jobs-dropped-table-goes-during-planning.md) | **open** | new |
| [A user who keeps replacing or dropping tables can hold more of the store than `--saved-tables`](jobs-dropped-tables-pass-the-quota.md) | fixed | views, by reading |
| [If the store loses a table's index, an ended job's `started` silently lacks the plan of its receipt](jobs-ended-job-loses-its-plan.md) | fixed | new |
| [A query that fits a node's memory alone can fail with "ran out of memory" beside other large queries](jobs-fits-alone-fails-beside-others.md) | fixed | new |
| [A job with a large result fails if the shared store stays full for 20 s](jobs-full-store-fails-a-large-result.md) | **open** | new |
| [Nodes that were cut off together depose healthy coordinators when the partition heals](jobs-healed-minority-takes-jobs.md) | fixed | new |
| [On 400 machines, heavy jobs wait up to 40 s for a refresh with no fault](jobs-healthy-reducers-are-moved.md) | **open** | new, in `6bb287f8` |
| [One very large block is begun again by each speculative run that overtakes its neighbours](jobs-huge-block-restarts.md) | fixed | new |
| [An idle node refuses a user with 429 while many of that user's jobs wait for a store](jobs-idle-node-stays-swamped.md) | **open** | new, in `6bb287f8` |
| [A large distinct count keeps its thread for seconds, so other jobs wait, and a refresh can take over 10 s](jobs-large-distinct-count-keeps-its-thread.md) | fixed | new |
| [A job can crawl for minutes on a node that other jobs keep busy, with late refreshes, while the other nodes are idle](jobs-last-maps-wait-for-a-busy-node.md) | fixed | new |
| [A client hears nothing while an answer takes over 10 s, or while cuts have no answer](jobs-late-answer-is-not-announced.md) | fixed | protocol (by reading) |
| [With the embedded store, a node that is paused can take away a healthy node's lease](jobs-live-node-loses-its-lease.md) | fixed | suite 2 |
| [On a large, busy cluster, an exact lookup is slower than in `3d0ee349`](jobs-lookups-of-large-tables-are-slower.md) | **open** | new, in `966a8248` |
| [A node whose folder was deleted cannot spill until it is restarted](jobs-lost-folder-never-spills.md) | fixed | new, in `6bb287f8` |
| [During a rolling upgrade, a continuous query that only the new build can run is handed to the old one, which ends it](jobs-new-query-goes-to-the-old-build.md) | **open** | new, in `6bb287f8` |
| [A node that was frozen during an upgrade to a new format rejoins with its old build, and then no node of the new one can start](jobs-old-build-wakes-and-rejoins.md) | **open** | new |
| [When one link between two nodes is down, a job in stages can go over 10 s without a refresh](jobs-one-link-down-delays-a-refresh.md) | fixed | new |
| [Under overload many queries are refused, fewer may end, and a repeated submit may not learn its job's id](jobs-overload-refuses-and-slows.md) | **open** | new, in `6bb287f8` |
| [A plain HTTP client waits 4 s for each node that it tries on the smaller side of a partition](jobs-plain-client-tries-cut-off-nodes.md) | fixed | new |
| [A query is refused, or not, by whether its planning sample runs out of memory before it runs out of time](jobs-planning-sample-runs-out-of-memory.md) | fixed | new |
| [A program's reducer that is being rebuilt on a busy node waits for a starved node, so a refresh can take over 10 s](jobs-program-waits-for-a-starved-node.md) | fixed | new |
| [When most nodes restart, a rebuild stays on a busy survivor after they are back, so a refresh can take far over 10 s](jobs-rebuild-stays-on-a-busy-survivor.md) | fixed | new |
| [A query's reducer that has left a starved node waits for that node's retained runs, and the refresh is late](jobs-rebuild-waits-for-a-starved-node.md) | fixed | new |
| [On a fast, quiet machine, a short job's only reducer is left on a slow node](jobs-reducer-stays-on-a-slow-node.md) | fixed | new |
| [Under the load of 80 analysts, a refresh can be late on a virtual machine that is denied part of its time](jobs-refresh-is-late-when-time-is-stolen.md) | fixed | new |
| [The timer of refreshes lets over 10 s pass by its own choice, and after an outage is silent for as long again](jobs-refresh-timer-passes-10-s.md) | fixed | protocol 8, batch 8 |
| [Refreshes take 10 to 52 s around faults, on slow nodes, and with large state](jobs-refreshes-are-late-around-faults.md) | **open** | new, in `6bb287f8` |
| [A submit whose hint alone is not written gets a 503, and its job starts an hour later](jobs-refused-submit-starts-an-hour-later.md) | fixed | protocol (by reading) |
| [The id of a job that started again after an upgrade expires while the job still runs](jobs-restarted-job-loses-its-id.md) | **open** | new |
| [A scalar subquery over a large table is read whole before the first answer, if the query has a `FROM` that is not a large total](jobs-scalar-subquery-beside-a-from-is-read-whole.md) | **open** | batch, by reading |
| [A query with no `FROM`, whose large tables were all in scalar subqueries, had no early answers](jobs-scalar-subquery-has-no-early-answer.md) | fixed | batch, by reading |
| [A coordinator whose node is slow, but not dead, holds refreshes for 10 to 21 s](jobs-slow-coordinator.md) | fixed | batch 10 |
| [On a table of a few million rows, early answers can shuffle over twice what `--blocking` does](jobs-small-table-shuffles-more.md) | **open** | suite 9 |
| [Jobs that each fit `--disk` alone fail when they fill it together](jobs-spills-of-others-fail-a-job.md) | **open** | new, in `6bb287f8` |
| [A node that is stopped for most of each second is found starved only after 5 s, so a refresh can take over 10 s](jobs-starved-node-is-found-late.md) | fixed | new |
| [Five kinds of step can keep a thread past 250 ms, and a cancel past a second](jobs-steps-that-keep-their-thread.md) | **open** | new, in `6bb287f8` |
| [A cancelled job can stop with no rows, though its last cut has an answer](jobs-stop-without-rows.md) | fixed | new |
| [A temporary fault of the store fails a job](jobs-store-outage-fails-jobs.md) | fixed | protocol 7, batch 11 |
| [A client's stream is ended while a starved coordinator is slow to hand its job over](jobs-stream-ends-during-a-slow-handover.md) | fixed | new |
| [With the store away, an `--until-error` job that reads all of a cached table ends without its receipt](jobs-unconfirmed-answer-has-no-receipt.md) | **open** | new |
| [A branch of a `UNION ALL` that needs a shuffle of its own, or a distinct count or a percentile, is read whole before the first estimate](jobs-union-branch-with-a-shuffle-is-read-whole.md) | **open** | batch 5 |
| [A `UNION ALL` had no estimate until its other branches had been read whole, and a small one had none](jobs-union-has-no-early-estimate.md) | fixed | batch 5 |
| [A `UNION ALL` of unlike aggregates had no estimate until all but one branch had been read whole](jobs-union-of-unlike-branches.md) | fixed | batch 5 |
| [A `UNION ALL` of large aggregates failed with "No field named", if a column had a subquery and the union was sorted or filtered](jobs-united-aggregates-lose-their-names.md) | fixed | found by random queries, while mending [unlike aggregates](jobs-union-of-unlike-branches.md) |
| [The first query of a table fails if its sample's index is lost](jobs-unpinned-sample-index-is-lost.md) | fixed | new, in `6bb287f8` |
| [On a busy cluster, a job with large state can go over 10 s without a refresh](jobs-wide-shuffle-outlasts-its-reserve.md) | **open** | new, in `3d0ee349` |
| [A Delta table below a folder with `%` in its name, or an Iceberg table with distant metadata, has its files called gone](lakes-files-sought-in-the-wrong-folder.md) | fixed | new, in `6bb287f8` |
| [A small Iceberg table gives old answers for a minute once it has had 1,000 commits](lakes-many-commits-make-it-stale.md) | fixed | new, in `6bb287f8` |
| [An Iceberg table with two partition columns of one decimal type is called malformed](lakes-repeated-avro-type-is-refused.md) | fixed | new |
| [Some sound Iceberg tables are refused as malformed](lakes-sound-iceberg-is-refused.md) | fixed | new, in `6bb287f8` |
| [A Delta or Iceberg table fails every query once a struct has gained or lost a member](lakes-struct-gains-or-loses-a-member.md) | **open** | new |
| [An early answer runs a query out of memory on a larger cluster, though its exact answer fits](memory-early-answer-fails-its-job.md) | fixed | new, in `6bb287f8` |
| [Large exact answers that cannot spill, and each fit alone, run out of memory beside each other](memory-exact-answers-fail-each-other.md) | **open** | new, in `6bb287f8` |
| [Queries that each fit alone, and join a table after a window function, run out of memory beside each other](memory-joins-in-stages-are-no-rivals.md) | **open** | new, in `6bb287f8` |
| [A window that needs nearly all of a node's `--memory` can briefly take its heap to 1.5 times that](memory-large-window-passes-the-budget.md) | **open** | new |
| [Many ordinary queries at once take a node to 1.4 times its `--memory`](memory-many-queries-pass-the-limit.md) | **open** | new, in `6bb287f8` |
| [A query that fits a node alone runs out of memory because of a younger one](memory-older-query-fails-for-a-younger.md) | fixed | new, in `6bb287f8` |
| [Queries that each fit alone run out of memory beside each other's estimates](memory-partial-results-are-no-rivals.md) | fixed | new, in `6bb287f8` |
| [A small node fails an answer that a larger coordinator has room to gather](memory-small-node-withholds-its-part.md) | fixed | new |
| [A query that fits a node alone runs out of memory beside several small joins, or a continuous one](memory-small-or-continuous-joins-fail-a-query.md) | **open** | new, in `6bb287f8` |
| [A job that gives up its joined table for an older query must be run again if that table has been replaced](memory-unloaded-job-loses-its-replaced-table.md) | **open** | new |
| [A median beside a distinct count, a large `OFFSET`, and steps that cannot spill can run out of memory at some sizes](memory-valid-queries-fail-erratically.md) | **open** | new, in `6bb287f8` |
| [An output onto an empty folder of HDFS is accepted, and fails once all its work is done](output-hdfs-empty-folder-fails-late.md) | fixed | new |
| [The page reports a cancelled `CREATE TABLE` as a query that matched nothing](page-cancelled-create-reads-as-no-match.md) | fixed | new, in `6bb287f8` |
| [The page's saved queries are missing at another node's address](page-saved-queries-belong-to-a-node.md) | **open** | new, in `6bb287f8` |
| [The page cuts long text, puts commas in years, inserts names unquoted, and exports a lone NULL as a blank line](page-small-faults-of-display.md) | fixed | new, in `6bb287f8` |
| [The page's errors for an upload name another file, and look like a success](page-upload-errors-mislead.md) | fixed | new, in `6bb287f8` |
| [A chain with a combiner fails as "not deterministic" after a node's death, if a reducer's lines come in another order](programs-chain-depends-on-the-order-of-lines.md) | **open** | new |
| [A job with a combiner gives another result once its table's sample is built](programs-combiner-depends-on-sample.md) | fixed | tables 28 |
| [Each run of a user's command forks the whole node, so a continuous program falls behind on two cores](programs-each-command-forks-the-node.md) | fixed | new |
| [An `--output` is refused for good while `stat` fails for the allowed folder itself](programs-failed-mount-refuses-an-output.md) | fixed | new |
| [While a `stat` fails, a job may write its output inside another job's finished one](programs-failed-stat-admits-a-nested-output.md) | fixed | new |
| [A job whose output is in place is listed as failed, if its coordinator dies and a `stat` then fails](programs-failed-stat-fails-a-finished-job.md) | fixed | new |
| [A `stat` that fails for a moment refuses an `--output` for good](programs-failed-stat-refuses-an-output.md) | fixed | new |
| [A job is `finished` although its output is partial, or is another job's](programs-finished-with-partial-output.md) | fixed | tables 11, tables (by reading), tables (seen once) |
| [A command with no cluster leaves its output's hidden folder when it is terminated](programs-hidden-folder-after-sigterm.md) | fixed | tables (seen once) |
| [A program fails if its node's idle processes are killed once](programs-idle-process-uses-up-attempts.md) | fixed | new, in `6bb287f8` |
| [A reducer's output loses each CR before an LF](programs-reducer-output-altered.md) | fixed | tables 23 |
| [On Ray, another token in `cluster.json` cuts the commands off from their nodes](ray-new-token-strands-the-nodes.md) | **open** | new |
| [The guide's steps after the loss of the monitor's machine fail, and overwrite the restored token](ray-restored-secrets-make-a-new-cluster.md) | **open** | new |
| [A running query of a sampled stream fails once its stopped cluster is moved](sample-of-moved-stream-fails-running-query.md) | fixed | new |
| [A saved table in an object store still fails after its damaged file is restored](saved-cache-keeps-a-damaged-object.md) | fixed | new, from the fix of `saved-tables-have-no-checksums` |
| [A statement that waits for the store gets 200 for its cancel, and makes its change later](saved-change-follows-a-cancel.md) | **open** | new |
| [A drained node's temporary tables hold their user's quota for a day](saved-drained-drafts-hold-the-quota.md) | **open** | new, in `6bb287f8` |
| [Jobs that make or read a saved table fail when the store is moved, copied, restored or briefly unmounted](saved-path-is-absolute.md) | fixed | new, in `6bb287f8` |
| [A distinct count over a cross join can take a node to 1.5 times its `--memory`](security-cross-join-passes-the-budget.md) | fixed | new |
| [Cross joins that fill the heap take a node of 512 MiB to 2 GiB past 1.25 times its `--memory`](security-full-heap-leaves-no-room-for-code.md) | fixed | new |
| [A query that fits fails as out of memory, because another user's state is not spilled for it](security-spill-before-failing.md) | fixed | security 7 |
| [A sink whose destination hangs is mostly reported as failing by no node](sinks-passed-on-raise-no-alert.md) | fixed | new |
| [A sink stalls for ever on a topic whose `max.message.bytes` is below 512 KiB](sinks-small-message-limit-stalls.md) | fixed | new, in `6bb287f8` |
| [`coalesce` of a time or a date with bare text is refused in a select list](sql-coalesce-of-time-and-text-refused.md) | fixed | new |
| [`lpad` and `rpad` panic for a constant negative length, if the filling is a column or NULL](sql-constant-negative-padding.md) | fixed | new |
| [pyarrow cannot read `date_bin` of a `TIMESTAMP` whose origin is `now()` or `to_timestamp(n)`](sql-date-bin-has-an-unreadable-zone.md) | fixed | new |
| [`SELECT DISTINCT year(t) ... ORDER BY year(t)` is refused](sql-distinct-sort-refused.md) | fixed | new |
| [An early answer with a large `OFFSET` can run its job out of memory](sql-early-answer-with-a-large-offset.md) | fixed | new |
| [An early answer with a large second aggregate can run its coordinator out of memory, and so fail the job](sql-early-second-aggregate-fails-its-job.md) | fixed | new |
| [A sum of text does not say that it is text, and `generate_series` refuses bare text as its stop](sql-errors-omit-the-type.md) | fixed | new, in `6bb287f8` |
| [`date_trunc` and `date_bin` fail on 9999-12-31](sql-far-dates-fail-date-trunc.md) | fixed | new, in `6bb287f8` |
| [A condition that can fail is tested before the one that guards it](sql-guard-is-tested-last.md) | fixed | new, in `6bb287f8` |
| [A select list with `unnest` cannot be sorted by a column that it does not show](sql-hidden-sort-key-of-unnest.md) | fixed | new |
| [`//` of a fraction by zero is infinity where DuckDB fails, and `//` of a `HUGEINT` of over 35 digits fails needlessly](sql-integer-division-at-its-edges.md) | fixed | new |
| [A list that is nested over 60 deep fails its job as damaged data](sql-list-too-deep-to-send.md) | fixed | new |
| [A node with no memory for the planning sample can change tied rows, or those of a bare `LIMIT`](sql-memory-changes-ties.md) | **open** | new, in `6bb287f8` |
| [A sliding `sum(DISTINCT)` or `string_agg`, a third `NATURAL JOIN`, and `NOT IN` over a correlated total are refused](sql-more-forms-refused.md) | **open** | new, in `6bb287f8` |
| [A query fails if a `UNION` or `coalesce` combines a column of nanoseconds with times before 1678 or after 2261](sql-nanoseconds-meet-far-dates.md) | **open** | new |
| [On the PostgreSQL port, a cast to a bare `numeric` fails for a float below 1e-24 or above 1e38, or below 0.000001 in a product of two floats](sql-numeric-float-refused.md) | **open** | new |
| [A time with an offset, written as bare text, cannot be compared with a stream's or a text file's](sql-offset-text-refused.md) | fixed | new |
| [A subquery cannot read an outer table that has the name of one of its own columns](sql-outer-table-named-like-a-column.md) | fixed | new |
| [Pages of a sorted outer join repeat some rows and miss others, if its `ORDER BY` has ties](sql-pages-of-an-outer-join-overlap.md) | fixed | new |
| [A sort key that computes with a qualified column is refused if an alias has that column's name](sql-qualified-sort-key-refused.md) | fixed | new |
| [Some valid SQL is refused, such as a column as `lag`'s default](sql-rare-forms-refused.md) | **open** | new |
| [A sample, or `--blocking`, changes which tied rows an exact answer has](sql-sample-changes-ties.md) | fixed | new, in `6bb287f8` |
| [A `SET` stays in force though a later statement of the same message fails](sql-setting-outlives-failed-message.md) | fixed | new |
| [If a query's planning sample takes over a second of processor time, or 256 MiB, a `LIMIT` with no `ORDER BY` can give other rows than on another run, and unordered rows another order](sql-slow-planning-sample.md) | fixed | new |
| [A slow store changes the rows of a `LIMIT`](sql-slow-store-changes-a-limit.md) | fixed | new, in `6bb287f8` |
| [A subquery in `ORDER BY` is refused if it negates an alias, and `grouping()` of a subquery is refused](sql-sort-subquery-alias-refused.md) | fixed | new |
| [Some valid subqueries are refused, such as a correlated one in `ORDER BY` or `GROUP BY`](sql-subqueries-refused.md) | fixed | new |
| [A query is refused as ambiguous if a subquery with no alias shares a column's name with a table](sql-subquery-without-alias.md) | fixed | new |
| [A third join `USING` one column is refused as ambiguous](sql-third-using-refused.md) | fixed | new |
| [A Parquet column of times of day cannot be compared with a `TIME`, unless it is in microseconds](sql-times-of-two-units-refused.md) | fixed | new |
| [A sorted query of wide rows runs out of memory for its early answer, though its exact answer fits](sql-top-k-pins-text.md) | fixed | suite 4 |
| [The first rows of a sorted outer join can run out of memory, or take very long](sql-top-rows-of-an-outer-join-need-it-whole.md) | fixed | new |
| [`NOT IN` is refused if its subquery has a correlated subquery that is built on a total](sql-total-within-not-in-refused.md) | fixed | new |
| [A select list with `unnest` is refused if it also has an alias such as `upper(depot) AS depot`](sql-unnest-beside-a-reused-name.md) | **open** | new |
| [A column that nothing reads fails the query, if its subquery has a `LIMIT` and is used twice](sql-unread-column-fails.md) | fixed | new |
| [A `USING` column of a subquery that has no alias is refused as ambiguous in `WHERE`](sql-using-beside-subquery-without-alias.md) | fixed | new |
| [A partitioned window function runs out of memory on a table of just under 4 million rows](sql-window-over-a-middling-table-is-held-whole.md) | fixed | new |
| [A partitioned window function over under 4 million estimated groups can run out of memory](sql-window-over-groups-or-a-second-table-is-held-whole.md) | fixed | new |
| [A continuous query is refused if a correlated subquery has a `HAVING` on its total, or a further subquery in its value or its correlation](sql-window-subqueries-refused.md) | fixed | new |
| [While a symbolic link to the shared folder is away, a query of a stream's table fails](store-absent-link-fails-a-streams-query.md) | fixed | new |
| [While a symbolic link to the shared folder is away, its objects pass for lost](store-absent-link-passes-for-a-lost-object.md) | fixed | new |
| [An accepted copy's unlisted file is taken back though its rows are damaged, and the table's queries fail](store-accepted-copy-takes-damaged-file.md) | fixed | new |
| [A large recovery sends etcd a read for each write or missing checkpoint](store-checks-swamp-etcd.md) | fixed | new |
| [A request for an object's size that spans the setting of a node's clock is reported as denied](store-stale-head-is-called-denied.md) | **open** | new |
| [After a node's clock is set right, its requests to S3 wait for up to a minute](store-stale-signature-is-repeated.md) | fixed | new |
| [A topic whose Avro schema is a union of records has all its messages rejected](streams-avro-union-is-rejected.md) | fixed | new, in `6bb287f8` |
| [A healthy stream on a compacted Avro topic stops after the upgrade](streams-compacted-avro-stops-after-an-upgrade.md) | fixed | new |
| [A stream on a compacted topic reads nothing while a file of its table is missing](streams-compacted-topic-waits-for-table.md) | fixed | new |
| [Damage to the rows of a file of windows fails queries until that file is deleted](streams-damaged-rows-of-windows.md) | **open** | new, in `6bb287f8` |
| [A damaged `empty.parquet`, or file of a table of windows, makes its table unreadable](streams-derived-file-is-not-remade.md) | fixed | new, in `6bb287f8` |
| [In Kafka, one node whose clock is over an hour fast stops a stream's windows during a silence, and refuses batches](streams-fast-clock-stalls-kafka-watermark.md) | fixed | new |
| [A submit that starts no job stops its stream's retention for an hour](streams-idle-submit-leaves-a-pin.md) | fixed | new, in `6bb287f8` |
| [A small node that takes in records at full speed goes over its memory budget](streams-ingest-passes-small-budget.md) | fixed | windows 6 |
| [No window closes if a broker's clock is slow and long transactions follow each other](streams-long-transactions-hold-watermark.md) | fixed | new |
| [A dropped stream's name can never be used again, if Kafka deletes no topics](streams-name-needs-topic-deletion.md) | fixed | new |
| [A healthy stream stops for good if its topic was compacted and no longer is](streams-once-compacted-topic-stops.md) | fixed | new |
| [One `accept-loss` accepts every later loss of its stream](streams-one-acceptance-covers-all.md) | fixed | new, in `6bb287f8` |
| [A node that spells --store otherwise silently founds an empty cluster of its own](streams-other-spelling-of-store.md) | fixed | streams (by hand) |
| [A stream's retention deletes nothing while a continuous query's coordinators keep changing](streams-retention-waits-for-a-lasting-coordinator.md) | fixed | new |
| [A batch that takes over 5 s to reach its Kafka broker gets 503 at every try](streams-slow-kafka-append.md) | fixed | new |
| [`stream send` can never store long lists of sparse structs](streams-sparse-structs-cannot-be-sent.md) | fixed | new, in `6bb287f8` |
| [While etcd is unreachable, the sender of a large batch gets a broken pipe in place of 503](streams-unconfirmed-batch-breaks-the-pipe.md) | fixed | new |
| [A healthy stream stops if compaction left no record of its last chunk, and was then turned off](streams-wholly-compacted-chunk-stops.md) | fixed | new |
| [`as_of` names a time by one node's clock, so an answer can lack files of that time](tables-as-of-by-a-wrong-clock.md) | **open** | new |
| [After a cluster is moved, a lookup by id skips no blocks, and has its table's sample built again](tables-block-lists-are-lost-in-a-move.md) | **open** | new, in `6bb287f8` |
| [Checksum files beside a small table's data make it up to a minute stale](tables-checksum-files-make-it-stale.md) | fixed | new, in `6bb287f8` |
| [A table's damaged index is not made again](tables-damaged-index-is-not-remade.md) | fixed | new, in `6bb287f8` |
| [One damaged reply from S3 is cached, and fails that node's queries for good](tables-damaged-reply-is-cached.md) | fixed | new, in `6bb287f8` |
| [A folder is refused for an overlap, though leaving out one file would give each row once](tables-divisible-overlap-is-refused.md) | **open** | new, and never released |
| [An empty `x.csv` among Parquet files has the table refused](tables-empty-file-mixes-formats.md) | fixed | tables (by reading) |
| [On HDFS, a closed folder that is no part of a table fails all its queries](tables-hdfs-private-folder-fails-a-table.md) | **open** | new |
| [A query that returns DuckDB's infinite date fails](tables-infinite-date.md) | fixed | tables 30 |
| [A large row group with no counts of its pages is one block, and plain queries run out of memory](tables-large-row-group-is-one-block.md) | **open** | new, in `6bb287f8` |
| [A column that was just added to a table of over 1,000 files is refused](tables-large-table-lacks-a-new-column.md) | **open** | new, in `0bbefb63` |
| [Text that mixes local times and instants is refused even in UTC](tables-mixed-times-refused-in-utc.md) | fixed | new |
| [`table add` no longer frees a table from a file that stays open](tables-open-file-cannot-be-added-again.md) | fixed | new, and never released |
| [After a compaction's inputs are deleted, queries are still told to wait for that](tables-overlap-outlasts-its-inputs.md) | **open** | new, in `0bbefb63` |
| [A plain record is refused as a header or as totals](tables-plain-records-are-doubted.md) | fixed | new, in no release |
| [Python cannot add a Polars frame with a Categorical column](tables-polars-categorical.md) | fixed | tables 29 |
| [Python cannot print a large answer that has a date after the year 9999](tables-python-distant-dates-printed.md) | fixed | new |
| [Python raises `ArrowInvalid` for a date after the year 9999](tables-python-distant-dates.md) | fixed | tables (seen once) |
| [A table stays refused after its compactions have ended](tables-refusal-outlives-a-compaction.md) | fixed | new, and never released |
| [A moved cluster looks for its samples at their old path, and builds them again](tables-sample-is-lost-in-a-move.md) | fixed | new, in `6bb287f8` |
| [A folder whose files are deleted or renamed many times a second fails its queries](tables-steady-expiry-fails-queries.md) | **open** | new, in `6bb287f8` |
| [The refusal of a column's third spelling advises the name of the second](tables-third-spelling-is-misnamed.md) | fixed | new |
| [A continuous query does not report the records that are skipped in a table that it joins](tables-windows-hide-skipped-records.md) | fixed | new |
| [A `cluster up` that fails on a port in use still closes the cluster to the old release](upgrade-failed-start-closes-the-cluster.md) | **open** | new |
| [A stream's `--idle 5s`, a CSV column like `01/02/2024`, and the old `stream list` stop working after an upgrade from format 4](upgrade-format-4-stops-working.md) | **open** | new, in `6bb287f8` |
| [The upgrade silently changes the times, and their type, in an upload whose `--date-format` has `%Z` or `%f`](upgrade-moves-an-uploads-times.md) | **open** | new |
| [After the upgrade, an upload with `--decimal-comma` cannot give a column that has decimal points](upgrade-upload-becomes-unreadable.md) | fixed | new |
| [After the upgrade, an upload's column is unreadable if its values contradict the upload's `--decimal-comma` or `--date-format`](upgrade-upload-contradicts-its-options.md) | **open** | new |
| [An earlier release's upload becomes unreadable, or gets other rows, if its index or etcd is lost](upgrade-upload-needs-its-old-index.md) | **open** | new |
| [An alert for silence that holds only at some minutes of the hour is accepted, and never fires](windows-alert-between-the-probes.md) | **open** | new, in `6bb287f8` |
| [Some alerts that could never fire are accepted](windows-alert-that-cannot-fire.md) | fixed | new, in `6bb287f8` |
| [A backlog of large chunks or wide records can still end a continuous query on small nodes](windows-backlog-of-full-chunks.md) | **open** | new |
| [A continuous program with one-second windows falls ever further behind on a node that new queries keep busy](windows-costly-program-falls-behind.md) | fixed | new |
| [A node that cannot reach the shared store takes readers of windows, and sends them none](windows-cut-off-node-keeps-readers.md) | fixed | new |
| [A continuous query with a HAVING that is never true is refused, with a message about unions](windows-false-condition-is-refused.md) | fixed | new |
| [An alert on a stream that has stopped ends before it has published a long silence](windows-halt-cuts-a-silence-short.md) | fixed | new, in `6bb287f8` |
| [A few records with huge keys end another user's continuous query](windows-huge-keys-end-a-query.md) | fixed | new |
| [One group that outgrows a merge ends a continuous job](windows-large-group-ends-a-query.md) | **open** | new |
| [Windows and acknowledgements can be 6 to 28 s late after a sequencer's stall or a broker's loss](windows-late-after-a-stall.md) | **open** | new, in `6bb287f8` |
| [A reader of windows is not told that records were left out as late](windows-late-records-not-reported.md) | fixed | windows 3 |
| [A window with records is left out if an inner join matches none of them](windows-left-out-for-a-join.md) | **open** | new |
| [A window with records is left out if a HAVING on its group key removes them all](windows-left-out-for-having.md) | fixed | windows 8 |
| [A window with records is left out if a QUALIFY on its partition key removes them all](windows-left-out-for-qualify.md) | fixed | new |
| [Another user's large job, or one large window, ends a continuous query for good](windows-memory-ends-query.md) | fixed | security 7, windows 4 |
| [A running query of a table of windows fails if its cluster is stopped and moved](windows-move-fails-running-query.md) | fixed | new |
| [A query's name can give no table, or another one](windows-name-gives-another-table.md) | fixed | new |
| [A named query that is submitted again on a stream that was made again is given the old stream's job](windows-name-gives-dropped-streams-job.md) | fixed | new |
| [A query's name gives 404 while it is being used again](windows-name-unknown-while-reused.md) | fixed | windows 7 |
| [Plain continuous queries are refused by the checks of orders and of alerts](windows-plain-reports-are-refused.md) | fixed | new |
| [A program's windows are not the table `windows_JOB`](windows-program-has-no-table.md) | fixed | windows 8 |
| [A continuous program's windows get errors if what it calls is down for over 10 s before it has ever succeeded](windows-program-outage-before-first-success.md) | **open** | new |
| [A continuous program's windows get errors if what it calls is down for over 10 s on a node where it has yet to succeed](windows-program-outage-on-new-node.md) | fixed | new |
| [A hopping query on small nodes can fall behind for ever](windows-small-cuts-never-catch-up.md) | fixed | new |
| [The table of a query's windows lacks the warnings of the tables that the query joins](windows-table-lacks-joined-warnings.md) | **open** | new, in `6bb287f8` |
| [An upgrade fails every continuous query, and submitting it again leaves windows out](windows-upgrade-skips-windows.md) | fixed | streams 10 |
