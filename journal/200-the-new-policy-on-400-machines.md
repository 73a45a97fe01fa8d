# 200. The new policy on 400 machines

## The question

With [the new scheduler](130-scheduling.md), what is the p99 wait for a usable estimate on 400 one-core machines, with 80 analysts and
four heavy groupings? And what is the next bottleneck? Commit `0d75ffb4` had a median of 0.82 s and a p99 of 75 s there, but a p99 of 0.2 s on one
machine of 32 cores. The simulator says 1.5 s for the new policy, but its costs are a model, and 400 nodes on one machine could not even add the table.
So only 400 machines can answer.
