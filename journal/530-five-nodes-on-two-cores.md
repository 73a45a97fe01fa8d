# Five nodes on two cores

## The problem

Commands 4 and 5 of `make chaos` give five nodes of 48 MiB, a stream and some fifteen clients two cores. [They gave up](audit/runs.md#make-chaos) a wait of 120 s, for a job with large state
and one reducer, or for the continuous program. The guesses were that starting a program's processes is costly, and that each estimate reads the spilled state again.

All figures are from full builds, on cores that other people's compilers also used, at a load of 60 to 150 on 32.

## Where the cores went

Each column is 5 s of `perf` over one cluster's two cores, by thread.

| Thread | The release | After |
| --- | ---: | ---: |
| `compute` | 32.8% | 44.5% |
| `tokio-rt-worker` | 22.6% | 16.8% |
| `memory`, which watches the resident size | 11.3% | 0.7% |
| `spawn` and `nsenter` | 12.1% | 3.3% |
| `sh`, `env` and `sed`, the program's own work | 8.9% | 14.2% |

The second column's build also had pages of 32 KiB and catch-up threads.

1. **Each command forked the node.** `nsenter` was named without a path, and given a `PATH` of its own. Rust cannot use `posix_spawn` then. So every mapper copied the node's page tables, tore them down
   again, and left the node's whole heap to fault on its next write. `signal_scope.rs` had been designed to avoid that fork, and nothing checked that it did. The cost grows with the heap.
2. **A node that could not keep its budget never stopped trying.** Its heap alone is 45 MiB, so it released its code every 10 ms, and every thread faulted it back in. It still stood at 70 to 95 MiB.
   Below 96 MiB, code now stays. Such a node shows 150 to 175 MiB, of which 115 are clean pages that the page cache held either way.
3. **Pages of 16 KiB.** An estimate does read all the state again, but most of that was the fixed cost of a page: allocations, Arrow's header, and opening the spill file.

## The large job alone

The reducer's node's CPU for the job with one reducer, in two runs of each. Jobs made 7 to 13 estimates, which is much of the noise.

| Build | Page, window, fan-in | CPU, s |
| --- | --- | ---: |
| The release | 16 KiB, 192 KiB, 48 | 5.6, 9.3 |
| Code stays | the same | 5.1, 6.5; later 6.1, 4.0 |
| | 16 KiB, 768 KiB, 48 | 5.1, 5.8 |
| | 32 KiB, 768 KiB, 24 | 4.2, 4.3 |
| | 64 KiB, 1 MiB, 32 | 3.6, 3.3 |
| | 64 KiB, 512 KiB, 32 | 2.4, 4.1 |
| | **64 KiB, 192 KiB, 12** | **2.3, 2.5** |
| Threads also keep recent blocks | 64 KiB, 1 MiB, 32 | 2.6, 2.2 |
| | 64 KiB, 512 KiB, 32 | 2.7, 2.9 |

I had expected the window to matter most, since a narrow one slices every page four times. It did not. The chosen row takes no more memory for a merge than before.
Nodes of under 48 MiB keep small pages, since their fan-in would fall below twelve. Recent blocks gained no more than the noise, and pin memory, so they stay off.

## Command 4, with seed 1799442223

| Build | Seconds for a fault | The program's worst lag | Longest wait, one reducer |
| --- | ---: | ---: | ---: |
| The release | about 75 | 77 s | 89 s |
| No fork, and code stays | 17 | 10 s | 26 s |
| Also pages of 32 KiB, and catch-up threads | 13 | 9 s, or 20 s after `kill_all` | 52 s, through `kill_all`, which the others did not reach |

Catch-up threads on small nodes were my first guess for the program. They were not needed, and stay off. The first two changes were not run apart here.

## Whole clusters of `make chaos`

Each had two cores, and was to strike every kind of fault. `make chaos` runs four of each, so it has still not passed in full.

| Command | Seed | Faults | Longest wait, one reducer | The program's worst lag | Verdict |
| --- | --- | ---: | ---: | ---: | --- |
| 4 | 1799442224 | 27 | 29 s | 28 s | every promise held |
| 5 | 1799442323 | 27 | 60 s | 40 s | every promise held |
| 5, with a monitor of jobs beside it | 1799442324 | 27 | 114 s | 34 s | every promise held |
| 5 | 1799442325 | 5 | over 120 s | 49 s | **gave up** |
| 6 | 1799442423 | 26 | 12 s | | every promise held |
| 1 | 1799441923 | 2 | | | **failed**: [a node ended by itself](bugs/unconfirmed.md) |

The two that failed had a later build, with others' changes to the scheduler and the planner. Whether those matter is not known.

**What is left.** Both long waits followed the loss of the only reducer. In that of 114 s, openings had half of the new reducer's thread, and all finishing jobs together a fifth. The thread itself had
about a seventh of a core. An answer may use only 4 s of the refreshes' share, and that is counted by the clock, so here it is about half a second of CPU. Counting it in CPU time is the next thing to try.
