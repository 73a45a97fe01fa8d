# 71. The coordinator's parts

## The problem

`Coordinator` was one `impl` of 67 methods in ten files, over 27 fields. Any method could write any field, and the
write-ahead rule rested on each of them remembering to set `changed`. Nothing but a whole simulated job could test a rule.

## What it is now

`Coordinator` has 13 fields: the job's spec, one flag, and eleven parts. Each part's fields are private to its file, and its
signatures say what else it reads or changes.

| Part | Owns |
| --- | --- |
| `StateWriter` | the job state, and whether it is stored |
| `AnswerState` | the partial results at the current cut |
| `CutAdvancer`, with its `RefreshTimer` | when the cut advances, and by which parcels |
| `RampUp` | the horizon |
| `WindowPublisher` | the search for a target frontier, and windows that are saved but not published |
| `Termination` | requests to end the job |
| `Peers` | each node's last report, heartbeat and map rate |
| `Recovery`, `Recomputes`, `TaskFailures`, `Speculation` | one kind of repair each |

The rules that judge nodes are unchanged. Those for reducers are now in one read-only type, `StragglerRules`.

## Choices

- **Editing the job state marks it dirty.** `StateWriter::edit` is the usual way in, so a decision cannot be announced
  unstored by forgetting a flag. A few edits never forced a write (retry counts, a cut that closed no window), and making
  them do so would have added writes. They use `edit_deferred`, which can be searched for.
- **Parts take what they need as arguments.** One shared view of everything would have shortened the signatures, and been
  the old object under a new name. The price is a few functions with six arguments.
- **Parts edit the job state themselves.** Returning decisions as values was considered and not tried: later steps of one
  poll read what earlier ones decided, so each would have had to be applied at once anyway.

## How we know that nothing changed

The simulator now prints a fingerprint of a range of seeds: a hash of each run's step count, marks, last revision, and the
time of every fault, mapped chunk, refresh and published window. Over the first 5,000 seeds of each kind:

| Seeds | Steps | Fingerprint, before and after |
| --- | --- | --- |
| plain | 19,192,780 | `8e634d1ed6027498` |
| with stages | 25,971,995 | `2b37551831c5e08b` |
| continuous | 25,206,453 | `0cdb1857901d49b2` |

These clusters have at most 12 nodes, so they never have a horizon. For the ramp-up, the first 300 seeds were also run with
40 to 160 nodes and 1,200 chunks: their steps, last revisions, and times of mapping, refreshing and ending were the same too.

The fifteen patches in `crates/sim/broken-rules` were rewritten for the new code, and each is still caught by the checks that
it names.
