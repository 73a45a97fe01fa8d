# 401. Shorter wide rounds

## The problem

On [three full days on 400 machines](301-the-merged-build-on-400-machines.md), 106 of 1,415 asks took over 1.5 s. Their events, and the traces of [the run before](300-no-slow-node-sets-the-wait.md), show:

- **One question in 80 sets the p99.** Its sample of 6.25% is too small, so it takes three rounds and reads nearly everything. It was 6 of the 17 slowest asks. Its first answer already forecast
  nine or ten doublings, with five or six left in the sample.
- **A top-k round waits for its slowest reducer, and the survey of loads foretells which.** The p99 from a cut to its evaluation was 0.19 s on the least busy quarter of a job's reducers,
  then 0.23, 0.34, and 0.60 s on the busiest (about 500 evaluations each).
- **A wide round waits for one core.** The median node had mapped at 0.14 s and its offer arrived at 0.51 s, when the coordinator was also a reducer.
- **The listing of `depots` is no longer in the tail.** With checkpoints rare, a join started after a median of 0.18 s and a p99 of 0.93 s, against a p90 of 1.19 s for that step alone before.
  Many of the old waits were 2.0 s, which is both the submit's limit and the gate's longest pause. [Passes](400-what-a-lost-tenth-waited-for.md) now skip that pause. So no hedge through a peer was built.

## The changes

The simulator's times are means of ten seeds. It charges nothing for a message, so it understates what fewer messages gain.

| Change | Gain by itself |
| --- | --- |
| A scan of at most 16 chunks for each node skips the answer on its whole sample, if that is forecast to fall eightfold short. It also sends one parcel for each task, and not one for each doubling. | Simulated on 400 nodes: 0.61 to 0.39 s, 7 writes to 4, and half the reports. On the machines the skipped round took 0.3 to 1.8 s. |
| The last eighth of a round's nodes is raced after half or a quarter of the usual patience. | Simulated with four frozen nodes of 100: 0.67 to 0.64 s, and nothing when chunks take 15 ms. Replayed on the traces, a wide round's race starts a median of 0.06 s sooner, and 139 of 165 rounds race instead of 120. |
| A racing task has the lanes of only one late task. | See below. |
| An opening with a few reducers has them on nodes at or below the median load, and none on its coordinator. So has a lone reducer, if the plan foresees hundreds of lanes. A wide round gives its coordinator no lanes. | Not measured: the simulator has no survey. |
| A node that only reduces compiles the query when it is assigned, and not at the first cut. | Not measured. It takes 4 ms and a turn in the queue off the first answer. |

**The cut that lacked 1% of its level** came from a racer that had lanes of two late nodes. If one of those finished after all, the cut took its parcel, and had to refuse the racer's whole.
With two groups of frozen nodes, 6 of 10 seeds lacked up to 3% of the level, and now none does. In the traced day, about 9 of 443 asks had such an extra round, and not two.

## Tried and dropped

- **Fewer nodes in a round**, by giving a lane to any of its three copies that is in the round already. That took 185 nodes instead of 257, and 0.06 s longer to map. It would save about 0.1 s of messages,
  but the standbys' columns are not decoded, and suspecting one node then moves other nodes' lanes. The commit "Try putting a wide round on fewer nodes" has it.
- **Starting the wide round at once**, when the planner has taken a deep sample. It would save the first round's 0.2 to 0.7 s, but no record shows how often that forecast is too high. Not built.
- **A cheaper poll.** We guessed that the coordinator's own decisions filled its core. On 400 simulated nodes a poll takes 0.6 ms, and at most 3.4 ms.

## What is left

A round on 300 nodes still sends some 1,200 messages through its coordinator and reducer, at about 1.5 ms for each node on those machines. Only a tree would lift that, and its inner nodes would be
new stragglers that cannot be raced. It was not built. We expect a p99 of about 2 s, and not 1.5.
