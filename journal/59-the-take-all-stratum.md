# Reading the extreme blocks first

## The problem

An outside check stopped a sum at 167.7M ± 2.2M, with `--until-error 2%`, when the truth was 192.2M. Three of 2,048 blocks
held values a hundred times too large. With twenty such blocks, 64% of first intervals missed by over three half-widths.
The index showed every one of those blocks, and two of our rules each passed them over:

- Fewer than four odd blocks were treated as single outliers: the interval allowed for one huge *value* in each, not for
  16,000 of them.
- Four or more were an incident, but its size was capped at ten times a usual block's range, on the guess that a bound so
  far out "more likely marks one value than all of them". At a hundred times, the allowance was a tenth of the truth.

Both rules tried to guess, from a bound alone, whether it marks one row or a whole block. No rule can.

## Options

| Option | Honest | Usable |
| --- | --- | --- |
| Lift the cap, and lower the four to one | yes | not until nearly all is read: a sample that meets an odd block scales it up, and is then as far too high as it was too low |
| **Read the extreme blocks first, and do not scale them** | yes | almost as soon as without them |
| Sample the odd blocks as a second stratum, with its own variance | not built | would also serve classes of any size |

The second is a survey statistician's *take-all stratum*. It needs no new state: the first blocks of a job already record what
they added to each group, so the estimator can take the extreme ones' share out of the totals before it scales the rest.
The third was left because a kept sample of rows will do that job better.

The cap is gone as well, for classes that are too large to read first.

## Measured

`estimate/tests/gate.rs`: 2,048 blocks of 256 rows, three groups, 200 seeds. Held and wild are of the first intervals.

| Inflated blocks | Usable after | Held | Wild |
| --- | --- | --- | --- |
| 3, in one stretch | 32 blocks | 97.2% | 0 |
| 20, in one stretch; scattered | 48; 48 | 97.8%; 98.0% | 0 |
| 37, scattered | 64 | 98.3% | 0 |
| 100, in one stretch | 128 | 97.8% | 0 |
| 135 and 300: too many to take | not within 450 | 100% | 0 |
| 3 and 20, among Pareto (2.5) values | 64; 48 | 96.9%; 97.7% | 0 |
| 40 and 70, among the same | 300; 200 | 100%; 99.9% | 0 |

Only six of these cases stay in the test, to keep it short. The heavy tails that were already there pass as before.

## What it costs

- On a heavy-tailed column, such as the reference `charge`, there are always 32 extreme blocks. The first intervals of its sums
  come after 48 blocks instead of 16.
- Planning passes once over the bounds of each numeric column that an aggregate depends on.
- Up to 32 blocks are taken from a smooth tail, and up to 128 where a gap in the scores marks the end of a class. Taking a fixed
  32, as the prototype did, would leave a remnant of a class of 37, and five unread blocks keep every interval wide.
