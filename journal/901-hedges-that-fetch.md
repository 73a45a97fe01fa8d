# 901. Hedges that must fetch

## The problem

On 400 machines (entry 832), a scan of `3d0ee349` ended about a second after its turn came. One of `0bbefb63` reached 99% in 3 s, and then crept through several more cuts, for up to 10 s.
Its profile showed up to 1,100 chunks mapped again, 2 GB fetched, and most nodes' last chunks mapped long after their own parts. The code gives three causes.

- **A cold chunk was taken to cost 16 warm ones, or 6 ms.** The profiles show waits of 0.1 to 2 s for each. We infer that the release hid this by accident: it had rates only from nodes that
  reported twice, which are the slow ones.
- **A wait was multiplied by the chunks left.** A busy node maps none of a brief scan and then all of it, so 0.1 s in its queue was read as 8 s of work.
- **A hedge was no race.** A refresh committed the first helper's map, which withdrew the straggler from all its maps. The answer then waited for the slowest helper, which was hedged in turn.

## The changes

1. In a scan's tail, a straggler with remote blocks is waited for as long as a helper's fetch would take, at 0.15 s a block, and must seem to need twice that.
2. For 3 s after a wide job's last answer, helpers' parcels are committed only if they complete the scan.

Taking rates from second reports again was not tried: it would hide the fault, and not mend it.

## Measured

The load model mapped another node's block as quickly as its own, so it could not foresee this. A fetch now takes 50 to 250 ms there, and the model shows the same regression.
These are of `load 400 1 SEED 4 0 1`, for seeds 1 and 2, with the slowest nodes at three times the fastest's time, and not six.

| | Hedges | Blocks fetched | Exact median, s | Slowest lookup, s | Longest gap of a light job, s |
| --- | --- | --- | --- | --- | --- |
| Before | 2,853; 4,166 | 77,535; 107,881 | 12.7; 14.1 | 7.7; 6.6 | 17.4; 18.7 |
| Both changes, and [the tree](904-a-tree-for-assignments.md) | 280; 501 | 9,259; 17,642 | 9.3; 10.2 | 1.8; 1.8 | 7.9; 19.9 |
| And [the turns](903-turns-on-400-machines.md) | 39; 54 | 396; 548 | 4.9; 5.5 | 1.7; 1.6 | 4.8; 4.9 |

The two changes were not measured apart, and neither has run on processes. **No Rust test has been run on them.** Run `crates/sim/tests` first, above all `scale.rs`.

Reading the code afterwards, we found that a scan whose only offers were helpers' would wait those 3 s to end. The figures above have that fault. Its fix, of two lines in `cuts.rs`, **has not been compiled.**

## A wrong guess

[Entry 810](810-admitting-by-work.md) feared verdicts of `unconfirmed`. The real days had 0 to 17. The model has none either in these eight runs, which have half that entry's load, and its slowest nodes twice as fast.
We did not trace the 588.
