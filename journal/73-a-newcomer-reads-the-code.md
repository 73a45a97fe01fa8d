# A newcomer reads the code

Can a database engineer who arrived today follow the code from [the architecture](../docs/architecture.md) alone? One who
had never seen it followed both tours, read the functions that they name, and checked that each step leads to the next.
Types that the tours only mention, such as `Pipeline` and `TableWriter`, were not read through, and nothing was run.

Every function that was looked up was in the file that the guide gave. The trouble was between the names.

## The guide was wrong

| Step | It said | The code does, and the guide now says |
| --- | --- | --- |
| 1.2 | `submit` calls `JobsApi::submit` | `Quotas::submit` lies between them. |
| 1.5 | `Grouper::update` adds the row to its count | It only buffers. `finish` groups and counts. |
| 1.6 | a parcel is filled, compacted and then closed | A chunk joins its parcel when it starts, so the parcel may close first. The last chunk always closes it. |
| 1.7 | a slice is acknowledged, and then held | It is held first, which is what makes an offer safe. |
| 2.8 | tour 1 applies "unchanged" | Parcels are not sent early, and cuts wait for the frontier. |
| 2.11 | publishing moves the base | It proposes a base. `close_windows` adopts it at a later cut. |

## A step did not lead to the next

The guide now has each of these links.

- Who calls `Worker::poll`? The driver's `step`, after every event. Without that, steps 1.6 to 1.9 are islands.
- Who places tasks, and when is a cut made? `reconcile`, and `CutAdvancer::poll`.
- `Program::reduce` is `AnswerBuilder::reduce`, and step 1.9 has two unrelated types called `Reducer`.
- `advance_answer` chooses between `Finish` and `EmitWindows`: that is where the tours part.
- `Show` publishes only estimates. The exact answer is published by `Retire`.
- A continuous query is planned by `sql/src/continuous.rs`, and its `WindowClose` is filled in by `close_windows`.
- Nothing said what moves the watermark, how a silent partition lets a window close, or where late records are left out.

## Words

*Refresh*, *digest*, *hint* and *pin* are met all along the path, and were in no glossary. They are now. *Future* records
and *probes* are explained where tour 2 meets them.

## Comments

Riddles were rewritten, such as "An idle advance makes late no record that was acknowledged in time", "Nobody waits for a
blocking job's next refresh", "The node has the state", and rule 4's "decision", which the glossary keeps for streams.
Comments were added to `close_if_wanted`, to two unexplained steps of `decide_one`, and to fields of `Probe`, `Sequencer`
and `Scan`. One value was `judged` in the caller and `classified` in the callee; it is now `classified` in both.

## Left as it is

These need more than a comment, or a local name.

- `page` also means 32 decisions of a head, and `refresh` also means updating a table's index. The glossary warns of both.
- Two types are called `Reducer`, and two `Claim`.
- A map task that maps committed chunks again is a `recompute` in some places, and a `rerun` in others.
- `FindFrontier`'s `rest` is a delay, not a remainder.
- In `Reducer::scaled`, `best`, `best_plain` and `carried` cannot be understood from that function alone.
- In `planning/sizing.rs`, `estimable` is true if the planning sample was skipped or timed out, and no comment says why.
