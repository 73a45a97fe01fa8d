# Testing windows

**The simulator came first.** Seeds from 2,000,000,000 on draw continuous jobs: tumbling and hopping, live or all backlog,
with the usual faults and more at the moment that a window is saved. The model is as hostile as the promises allow. The
log loses a chunk the instant that a stored base permits it, and no two coordinators write a window alike, so any mix-up
of their copies shows. A stream's decisions are taken as given.

It found no wrong answer, and three ways to stall:

| Seeds | What happened | Fix |
| --- | --- | --- |
| 2 of 1,500 | Dealing a job again for a node that has mapped nothing never ended, since a stream's maps go to their sequencers. | Continuous jobs are not dealt again. |
| 3 of 34,000 | The base moved under a rebuild. The reducer dropped its state, a refill with it, and waited for ever for that refill, which its sender had delivered. | What lies past the base is folded again. |
| 1 of 34,000 | A mapper could not reach one home. Each milestone was raced and won in 2.3 s, before the 4 s that gets a link reported, and the next went to the same mapper. | The loser of a race is avoided. |

After those, 40,000 seeds with 144,000 faults passed. Two more of the first 3,000 were the model's fault: its clients
cancelled for ever through a node that could not reach the coordinator, where real ones are refused and try the next.

**The checks can fail.** `make break-rules`, here on 2,000 seeds:

| Broken so that | Caught by | Seeds |
| --- | --- | --- |
| a cut short of its milestone closes windows | `RightWindows` | 147 |
| windows are shown before their ledger is stored | `FinalWindows` | 1,260 |
| a deposed coordinator's copy replaces the published one | `FinalWindows` | 3 |
| the base passes chunks that an open window needs | `WholePrefix`, `RightWindows` | 128, 145 |
| a new coordinator publishes its predecessor's windows again | `RightWindows` | 486 |

**Real processes.** `tests/test_windows.py` has DuckDB compute each window from the senders' own record, less the records
that the stream's table marks. It freezes the coordinator, and kills it, two nodes, and all. It does not cut links or
strike at a chosen instant; for windows, only the simulator does.
