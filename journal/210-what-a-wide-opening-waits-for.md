# 210. What a wide opening waits for

## The question

[On 400 machines](200-the-new-policy-on-400-machines.md), the p99 wait for a usable estimate was that of the questions that need over 1% of the rows.
What do their steps wait for: the slowest mapper, the store, the shuffle or the reducers? And which remedies shorten them?

One machine cannot say. On 32 cores those questions take 0.2 s, their shuffle crosses no network, and no job has over four nodes. With more nodes than cores,
every node is slowed alike, and a helper only takes time from a straggler. A job must be on about a hundred nodes for its lanes and its reducers to
be placed as on 400, so the cluster has 100 one-core machines.
