# 152. A node near its budget

Above three quarters of its budget, a node returns each freed page at once, and every chunk faults its buffers in again. **That is not mended.** Each design
that saved the CPU also took the node past `--memory`, so the allocator is as it was.

80 queries to exact on a node of 1,024 MiB, in the setting of [150](150-the-cost-of-a-usable-estimate.md), with the packed cache on disk. Each figure is one run.

| Design | CPU-s | Million faults | Peak MiB |
| --- | --- | --- | --- |
| **Purge at once** | 95; 114 | 9.6; 11.5 | 1,025; 976 |
| A delay of 50 ms up to seven eighths of the budget (`51bd55b5`) | 80 | 7.0 | 1,071 |
| A delay of 1, 2 or 10 ms at any size | 62; 62; 65 | 1.2 to 1.3 | 1,190; 1,195; 1,225 |
| Purge at once, but keep 25 MiB of spare blocks by size class (`c8416916`) | 70 | 2.2 | 1,079 |
| The same, with 48 MiB less for state | 67; 72 | 1.9; 2.1 | 1,066; 1,128 |

The wrong guess was that a delay of a millisecond could retain only a millisecond's frees.

The node has no slack to give. State was about 450 MiB and code 95. The other 450 or so, with 80 jobs and 150 to 190 threads, is counted by nothing. Even the present
design touches the budget, and the build before the packed cache reached 1,011 MiB. In a third rush on one node, purging at once after two rushes with the 50 ms delay,
the peak rose to 1,252. Find and bound that part first. The spare blocks are then the design to try again, after
checking their cost on a roomy node: they copy on most reallocations, and the build that had them was slower.
