# 520. Unpacking at the speed of memory, with or without AVX-512

This setting serves 520 to 523: one node of four threads on a Zen 5 whose load was 35 to 150 on 32 cores, 80 million `compacted` scans, 20 million orders, and samples of 1/28.
Figures are CPU seconds, which vary by 15% or more, so builds took turns. Every exact answer equalled the old build's.

## There was no regression

[470](470-one-build-on-a-quiet-machine.md) had worse ratios than [341](341-codes-and-tiles.md). Here are the medians of three, in two series:

| | 80 queries: scans | Orders | Four main queries: scans | Ten: orders |
| --- | --- | --- | --- | --- |
| `a54b7bf1` | 18.0; 20.1 | 8.4; 8.1 | 0.96; 1.02 | 1.75; 1.89 |
| `090a2f66` | 15.9; 15.2 | 6.0; 7.0 | 0.90; 0.88 | 1.02; 1.14 |

341's own build was not run. But 470's machine had no AVX-512. With a running node switched to its AVX2 kernels, selecting rows one at a time took 11% to 14% of the profile, against about 5% at most.

## The change

A tile was unpacked whole, then compressed, then copied. Now 64 rows at a time are unpacked and compressed in registers, with tables of shuffles under AVX2.
A throwaway kernel kept a sixth of some 21-bit values, from memory. Merely reading them takes 0.07 ns a row.

| ns a row | AVX-512 | AVX2 |
| --- | --- | --- |
| In three passes | 0.21 | 0.26 |
| Fused, which reads a tile out of order | 0.55 | 0.52 |
| **Fused, prefetching a share of a later tile at each step** | **0.11** | **0.13** |

Prefetching had failed twice before, probably because a whole tile was asked for at once. `pext` and `pdep` are now used wherever they are quick.

| Each change by itself, as a share of the profile | Before | After |
| --- | --- | --- |
| Unpacking, in the scans' main query | 26% | 18% |
| Comparing dictionaries a strip at a time: scans; orders | 9.5%; 11% | 5.5%; 4.2% |

Packing, which was 23% of a second read, no longer divides. Its gain was not measured, nor was that of the AVX2 kernels in a node.

**No gain:** non-temporal prefetches (0.97 to 1.01 of the CPU), and counting codes with no bounds checks or with other lanes (0.21 to 0.29 ns a row, against 0.26).
