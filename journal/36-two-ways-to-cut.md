# Ragged cuts against whole rounds

**The problem.** What is in a cut must not depend on what is in the blocks. Cutting only at whole rounds of the planned
order guarantees that, and waits for the slowest node. A ragged cut takes what has been offered, and waits for nobody.

**Both were built.** Whole rounds are in `b57087a`, with both measurements, and were removed in `9a51ef3`. A round grew by
√2 up to a 32nd of the scan, since nobody can collect part of one. Figures are the median, and in brackets the worst.

Eight real nodes on a quiet 8-core machine, 280 million rows, 20 seeds (4 for `top_customers`). One node is harmed from
the start. The last column is the percentage of first usable intervals that held; none was wild in any row.

| Query | The node is | Cuts | Usable s | Exact s | Shuffle MB | Held |
| --- | --- | --- | --- | --- | --- | --- |
| `late_by_depot` | well | ragged | 0.04 (0.13) | 0.35 (1.34) | 1.9 | 95.8 |
| | | whole | 0.05 (0.06) | 0.34 (0.38) | 2.9 | 95.7 |
| | 5 times slower | ragged | 0.06 (0.08) | 1.51 (2.00) | 1.9 | 95.6 |
| | | whole | 0.12 (0.15) | 1.58 (1.91) | 2.9 | 96.0 |
| | frozen | ragged | **0.06** (0.08) | 2.18 (2.23) | 2.0 | 95.8 |
| | | whole | **2.08** (2.11) | 2.15 (2.21) | 3.6 | 95.6 |
| `late_by_region_day` | 5 times slower | ragged | 0.05 (0.05) | 2.05 (2.29) | 0.3 | 98.1 |
| | | whole | 0.04 (0.14) | 2.16 (2.63) | 0.6 | 98.8 |
| | frozen | ragged | 0.05 (0.06) | 2.18 (2.20) | 0.3 | 98.1 |
| | | whole | 2.06 (2.07) | 2.19 (2.23) | 0.7 | 98.1 |
| `top_customers` | well | ragged | 0.33 (0.39) | 3.81 (3.99) | **171** | 97.6 |
| | | whole | 0.36 (0.42) | 4.59 (5.04) | **573** | 98.8 |
| | 5 times slower | ragged | 1.00 (1.27) | 7.82 (8.48) | 218 | 97.2 |
| | | whole | 4.32 (4.67) | 10.83 (13.59) | 580 | 98.8 |
| | frozen | ragged | 2.69 (3.30) | 4.26 (4.50) | 241 | 96.9 |
| | | whole | 4.90 (5.01) | 7.24 (7.71) | 607 | 98.6 |

In the simulator, where healthy nodes differ twofold in speed. It has no data, so *usable* is 96 chunks. One node of 8 is
harmed, or five of 400. A crash gave the same figures as a freeze.

| Nodes | Harm | Usable s, ragged | whole | Longest gap s, ragged | whole | Slices, ragged | whole |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | none | 0.57 (0.70) | 0.76 (0.98) | 1.05 (1.11) | 1.00 (1.08) | 145 | 299 |
| | slow | 0.62 (0.92) | 9.25 (12.00) | 1.25 (1.27) | 6.49 (11.13) | 140 | 298 |
| | frozen | 0.63 (0.97) | 2.24 (2.36) | 1.25 (1.27) | 2.16 (2.26) | 221 | 461 |
| 400 | none | 0.14 (0.15) | 0.15 (0.21) | 1.06 (1.06) | 2.67 (3.16) | 4,915 | 18,835 |
| | slow | 0.14 (0.15) | 4.06 (9.72) | 1.25 (1.25) | 4.26 (6.91) | 4,883 | 18,862 |
| | frozen | 0.14 (0.16) | 3.38 (3.47) | 1.25 (1.26) | 3.38 (3.47) | 5,119 | 19,837 |

**We kept ragged cuts.** Whole rounds were no more honest, shuffled 1.6 to 3.4 times as much because nodes cannot take
turns, and broke the 10 s limit with one slow node. Ragged cuts need no weights here, which the design expected: every
map is a thin slice of the whole table ([02](02-order-and-chunks.md)), so a node that is left out takes no day with it.

**What ragged cuts must still guard against.** On four nodes a parcel holds several blocks, and leaves when the slowest
is done. On 400, a node's part of the first round is one block, so "the first to offer" would mean "the blocks that are
quick to read". So the wait for laggards now begins only when all but a sixteenth of the nodes have offered. This was
found by reading, and no test shows the bias. A block that is far slower than the rest can still miss the first cut.

**Not built:** running the first rounds twice, to spare whole rounds a slow node. The second run would read a cold
cache, and it does nothing for the refreshes or the shuffle.
