# 94. Short work first

## The problem

A lookup of one customer has no intervals, so its first answer was called usable. It then took equal turns with every
other job of its user, and waited for nearly the whole rush: 0.04 s alone became 14 s. Jobs whose clients had gone kept
a full share. Each dispatch and each charge also scanned every job, under the pool's one lock.

## Options for a lookup

| Option | Verdict |
| --- | --- |
| Only the least work left first, after the imprecise jobs | Not built. A lookup would still wait for the whole rush to be usable, and then for every shorter query in it. |
| Short jobs before imprecise ones | Not built. A stream of lookups could stop all estimates. |
| **A fixed share for short jobs that have no usable estimate in prospect** | Chosen. With a quarter, a lookup takes about four times as long, and a rush at most a third longer. |

Jobs with a usable estimate are not short, however little they have left: most of a rush takes under a second alone, so
they would fill the share. A job's cost is forecast from its own chunks on that node, after a trial of 50 ms.

## Options for ageing

A deadline of the submit time plus some multiple of the work left is the usual rule. It was dropped on paper: in its last
minutes an hour's job would stop all its user's new ones, and no waiting job would get the chunk that a refresh needs.
Instead a quarter of a user's time goes to the job that has waited longest. During a rush all of the background's small
share does, as before. So a wrong forecast costs a bounded factor.

## Results

`make bench NAME=lookups`: 36 million rows, a sample of one in three, two nodes on four cores, a lightly optimised build,
and the same 80 queries. Each row is one run, on a machine that was busy with other work, so only large steps mean anything.
Seconds; the lookups are the median and the slowest of four.

| | Machine's load | Rows of a customer | Totals of a customer | Rush usable: median, p99 | Rush exact: median, last | Longest gap |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 27 | 14.5, 16.8 | 6.8, 8.0 | 2.9, 7.5 | 15.2, 19.3 | 7.0 |
| The share, and the least work left | 32 | 1.4, 3.6 | 2.5, 3.5 | 1.6, 6.2 | 9.8, 33.2 | 7.2 |
| **Large state is never short** | 35 | 0.18, 0.91 | 2.0, 3.0 | 2.0, 6.7 | 9.9, 29.0 | 7.6 |
| Any imprecise job may be short | 98 | 2.9, 5.3 | 2.7, 6.0 | 2.3, 11.1 | 13.9, 34.1 | 8.6 |

Alone, each lookup took 0.04 s (0.08 to 0.12 s in the second and last runs). One that reads an hour was always under 0.2 s.

- **A wrong guess:** that chunks forecast a job's cost. Heavy jobs have cheap chunks and costly merges, looked short, and
  crowded the lookups out of their share. A job whose chunks have large output is now left out.
- **The totals miss the aim of 2 s here.** A trace showed why. They have intervals, so they are ordinary imprecise jobs until
  their horizon reaches the sample's end, and wait their round in a rush that took over 6 s to be usable. Letting any imprecise job
  be short was the second attempt. Its run was too disturbed to judge, but showed no gain, and it lets a whole rush into
  the share. It was not kept.
- **The last exact answer comes later.** The heavy jobs are replaced as they end, and are now often the shorter work: 23 of them
  ran, against 12. The longest queries of the rush pay for that.

## The foreground's order still holds

With [levels](77-pacing-a-job-by-its-answers.md), a job's round is that of its horizon. So the order is the cheapest next
answer first, which every node still sees alike. A job that becomes imprecise again returns at its round, because only
its time in the foreground counts against its allowance.

## Unwatched jobs

The coordinator counts its subscribers, and nodes tell it of polls. After 3 s with neither, it stores that the job is
unwatched. All such jobs are then one tenant with a fifteenth of a user's share, and are never in the foreground or overdue.
Stopping them altogether would be simpler, but on a cluster that is always busy they would hold their memory for ever.
