# 91. Takeover and failover in the protocol

The simulator had its own copies of takeover, of a follower's failover and of suspicion, which a comment asked us to
keep in step with the node's. All three are now state machines in `protocol` (`takeover/`, `follower/`, `health/`), which
the node and the simulator both drive. The transport no longer has an opinion on who is suspect.

## Who watches a coordinator

Workers used to notice a silent coordinator because they sent it heartbeats. They no longer send any, and the successor
of a narrow job may not be one of its workers. So the first three nodes in the job's line of succession ping its
coordinator, and ask seven witnesses once it is overdue. In the simulator, a new job whose coordinator freezes has its
first estimate after 2.0 s. `Succession::is_standby` names the nodes that need to hear of a job, but **every node still
watches every hint** in the metadata store. Admission, garbage collection and the sample keeper read that watch too.

## What the stories caught

No story's limit, workload or seed was changed.

- **A target hashed by job and partition** failed the story in which seat 7 turns slow or dies just as a recovery begins:
  gaps of 13.6 and 12.0 s. In about a quarter of the runs the reducer had moved to seat 7. The old rule always chose seat
  4, so the story had never met that case, which is now listed in the guarantees. Ties now go to the first node on the
  ring of seats from the coordinator. Seats are hashes, so moves spread as coordinators do, but **the jobs of one
  coordinator share a target**, as they already share their first reducers.
- **Deleting the rule that a third node's failed send shortens the silence** gave 10.1 s in the same story. It stays.
- **A recompute backed off whenever it was taken back**, even if only because more nodes had returned. After two such
  steps it stayed on the few that had come first: 62 s, where other runs took 26 to 44. Now nobody is blamed for that.
- **A horizon could move to levels that were committed already**, and the job then waited for ever (seed 3000000673).
- **A client on the smaller side of a partition** waited up to 20 s, where the simulator's copy had said 12.1. It tries
  nodes at random, and each on that side cost 6 s. An outage now counts from the start of the silence that revealed it,
  so each costs 4 s, and the worst run took 14 s.
