# Bugs

| Class | Fixed | Open |
| --- | ---: | ---: |
| Lost data | 4 | 0 |
| Wrong answers | 19 | 0 |
| Crashes and hangs | 5 | 0 |
| Security | 1 | 0 |
| Other broken promises | 6 | 0 |
| **All** | 35 | 0 |

## Open, and losing data or giving a wrong answer

None is known.

## Every bug

Each entry says how the bug showed, its cause, its test, and what the fix cost or what was tried. Bugs with one cause are
one bug. "Reported as" is its place in the reports on commit `96875c7`. `scripts/index-bugs` writes this page.

See also [the tests that were changed](changed-tests.md), [what is only suspected](unconfirmed.md), and
[the audit of the promises](../audit/runs.md).

### Lost data

| Bug | Status | Reported as |
| --- | --- | --- |
| [`stream send` drops what it has read when it is stopped, and cannot be resumed exactly](clients-stream-send-stopped.md) | fixed | clients 4 |
| [A node that wakes from a suspend can acknowledge a batch for a stream that has been dropped](streams-lease-across-suspend.md) | fixed | streams, by hand |
| [A node with a wrong clock that is alone for a moment makes fresh records late for hours, and forgets idempotency keys](streams-lone-clock-believed.md) | fixed | streams 2, windows 5 |
| [One wrong date cuts `--retention` to about an hour](streams-wrong-date-cuts-retention.md) | fixed | streams 13b |

### Wrong answers

| Bug | Status | Reported as |
| --- | --- | --- |
| [A job that someone else cancels passes for a success, with an estimate for its answer](clients-cancel-as-success.md) | fixed | tables 6, clients 8 |
| [The frame of an early stop silently lacks all but 10,000 of its groups](clients-early-stop-lacks-rows.md) | fixed | clients 10 |
| [A small answer loses an interval's nanoseconds](clients-interval-nanoseconds.md) | fixed | clients 21 |
| [A batch that is retried after its key's hour counts twice](clients-key-expired.md) | fixed | clients (by reading) |
| [Large integers inside lists and structs are rounded in pandas, and saved as strings by the page](clients-nested-integers.md) | fixed | clients 14, clients 19 |
| [The page shows an open window's count as if it were final](clients-open-window-bare.md) | fixed | clients 12 |
| [With no rows, the page hides that records were skipped](clients-page-hides-skipped.md) | fixed | clients 13 |
| [The page sorts lengths of time, lists and structs as text](clients-page-sort.md) | fixed | clients 11 |
| [Python alters periods, missing values and NumPy's times on their way in](clients-python-values-in.md) | fixed | clients 7 |
| [A `db.send` that fails midway hides what it stored, so a retry doubles it](clients-send-fails-midway.md) | fixed | clients 3 |
| [The shell runs other SQL than it was given](clients-shell-rewrites.md) | fixed | clients 16 |
| [The page replaces a query with the one before it](clients-stale-query.md) | fixed | clients 18 |
| [On an existing topic, a deposed Kafka leader makes records late, or stops the stream for good](streams-deposed-kafka-leader.md) | fixed | streams 7 |
| [After a machine sleeps, good records are called `future` for up to 10 s](streams-future-after-suspend.md) | fixed | streams 13a |
| [An outage of a few seconds during a load of old records makes all the rest late](streams-outage-taken-for-silence.md) | fixed | streams 3 |
| [An exact answer leaves out files that arrived after `table add`, and does not say so](tables-new-files-unmentioned.md) | fixed | tables 19 |
| [`--until-error` ends with an estimate of files that were replaced](tables-until-error-replaced-files.md) | fixed | tables 10 |
| [Once a stream has been live, a sender that falls behind or goes offline has its records called late, whatever `--idle` says](windows-clock-followed-without-silence.md) | fixed | windows 3 |
| [One misdated record makes the rest of a backfill late](windows-misdated-record-moves-watermark.md) | fixed | windows 3 |

### Crashes and hangs

| Bug | Status | Reported as |
| --- | --- | --- |
| [`cluster up` discards a new option, or stores one with which no node can start](clients-cluster-up-options.md) | fixed | tables 24, tables 25, clients 5 |
| [`cluster up` from another shell takes the store's keys from the nodes that start later on Ray](clients-ray-variables.md) | fixed | clients 5 |
| [The page hangs in a seventh tab](clients-seventh-tab.md) | fixed | clients 9 |
| [Python cannot read a struct that has a map before another field](clients-struct-with-map.md) | fixed | clients 20 |
| [A Kafka fetch that takes over 2 s is abandoned and repeated for ever](streams-slow-kafka-fetch.md) | fixed | streams 11 |

### Security

| Bug | Status | Reported as |
| --- | --- | --- |
| [An error passes a record's escape sequences on to the terminal](security-terminal-escapes.md) | fixed | security 20 |

### Other broken promises

| Bug | Status | Reported as |
| --- | --- | --- |
| [`stream send` fails on valid input with long lines](clients-batch-size.md) | fixed | clients 15, streams (by hand) |
| [A client that runs for long dies once the nodes that it first knew have been replaced](clients-new-members.md) | fixed | clients 1 |
| [`cluster down` on Ray reports success and leaves a node running](clients-ray-down.md) | fixed | clients 2 |
| [Starting Ray again soon after losing its head puts a second node on a machine](clients-ray-second-node.md) | fixed | clients 6 |
| [The terminal shows an estimate's maximum of text or time as if it were final](clients-text-so-far.md) | fixed | clients 17 |
| [A reader of windows is not told that records were left out as late](windows-late-records-not-reported.md) | fixed | windows 3 |
