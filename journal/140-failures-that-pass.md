# 140. Failures that pass

## The problem

On 400 machines, three of which had missing links, a sample's build failed with "gave up after 8 tries", and nothing tried it
again. The budget was eight failed tasks for the whole job between two answers. The failures that a job meets grow with its
nodes, so the budget meant less the larger the cluster was. We infer that these eight were of different tasks.

## Options

| Option | Verdict |
| --- | --- |
| A budget that grows with the nodes | State that cannot fit would take 400 failures, a second apart, to fail. Not built. |
| Treat a read that timed out as an outage | A job would wait for ever for an object that its store cannot serve. Not built. |
| **Count the tries of each map and partition**, as Hadoop and Spark count a task's | Chosen. |

A node that fails loses all its work, so all of it inherits the count. Otherwise a job whose state fits no disk would fail each
of 200 partitions in turn. Only the highest count is stored, and a successor takes it for every piece's.

In the unit test a job survives 100 failures of different maps, and fails at the eighth of one. The tests of state that cannot
fit pass unchanged. Bad links were not reproduced on real nodes.

## Builds

A build's ending does not say whether its cause will pass, so every failed build is repeated: after 15 s, and then four times
later each time, up to four hours (ten minutes for a stream). The backoff is in memory, since losing it costs one early try. An
added table's build that somebody cancelled is not repeated while its job is kept.

## Left to do

A fault that follows the work and fails at once, such as every disk being full, still fails a job in about eight seconds.
