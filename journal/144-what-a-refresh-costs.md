# 144. What a refresh costs

## The problem

A refresh merges and evaluates all of a partition's state, however few chunks it adds. The goal was a cost in proportion to what has
changed. **It was not reached.** The run queue caps refreshes' share of a node, and nothing here makes one cheaper.

## Options

| Option | Verdict |
| --- | --- |
| Keep each page's partial result, and evaluate only the pages that changed | State is sorted by hash, so one chunk's keys touch every page. Not built. |
| Between full passes, follow only the groups that led at the last | Their values would be right, but a group that one new block makes large would be missing from an answer for that cut. It does nothing for distinct counts or two-level groupings. Not built. |
| Skip a refresh that cannot change | Estimates now narrow past the sample, so nearly all can. |
| Space answers by eight times their effort up to the planned gap of 6 s, where the limit is now 4 s | Built, and taken out. At best it cuts answers from 25% of a job's time to 17%. With a slow node, the simulator's job with stages then went 10.6 s without a refresh, against a promise of 10. |

In a profile of a top-k over 30 million rows on two nodes, with four estimates, the largest items were compressing, sorting and
merging runs. The estimator's largest function had under 2%.

## Left to do

It needs state in which a key can be found and updated without decoding its run. A refresh could then evaluate the keys of the new
slices and the last answer's leaders, provided that unchanged groups keep their order as the scale changes. [Entry 331](331-refreshing-from-changes.md) does that.
