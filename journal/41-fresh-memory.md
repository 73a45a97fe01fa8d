# What fresh memory costs

**The problem.** A profile of a rush had 67% of its samples in the kernel, clearing pages. On a virtual machine whose host takes
free memory back, a gigabyte of huge pages cost 2.7 to 6 s of CPU to touch, and 0.1 s if it had just been used. With 32 threads at it,
and the host busy, it was about 25 s: `top_customers` took 12 s on new nodes and 2.4 s the next time. On such a host, 80 analysts beside two
heavy jobs had a p99 of 14 s. On a quiet one it was 0.85 s. So we had to find what helps the first without harming the second.

| Option | A busy host | A quiet one | Kept |
| --- | --- | --- | --- |
| Columns in the cache as codes ([40](40-coded-columns.md)), and the allocator keeping freed memory for 60 s | slowest 9.4, 7.3, 11.9 s to 1.3, 1.7, 3.7 | | yes |
| No huge pages | 2.0, 1.8, 2.3, 2.9 s to 1.3, 1.4, 1.3, 1.5 | 2.0 to 2.4 s against 1.9 to 2.6; `transit_by_service` 18.5 and 19.5 s against 19.5 and 27.8 | no |
| Touching a sixteenth of the budget before the rush | | 2.0 to 2.4 s, as without | no |

An operator whose host is short of memory can turn huge pages off with `MIMALLOC_ALLOW_THP=0`.

**A wrong guess:** that the quiet machine's first rush was slow for the same reason, since it was twice as slow as a rush in the middle of
a day. Touching the memory first changed nothing. That trial was a few lines on a branch, and is not in the history.

## When to keep a decoded column

Keeping costs fresh memory now, and saves decoding later. The slowest usable estimate of three rushes on the busy host, twice over:

| Kept on read | Seconds | Peak GB |
| --- | --- | --- |
| 3 | 2.5, 4.0, 6.0; 2.7, 2.8, 6.7 | 9.1 to 9.7 |
| 10 | 1.9, 1.6, 2.5; 2.2, 2.4, 4.4 | 5.7 to 5.9 |
| never | 4.0, 3.6, 3.8; 1.5, 2.2, 2.8 | 4.7 to 5.3 |

So we built two thresholds (`c7fe0ee`): the third read while nobody waits, and the twelfth while some job on the node lacks a
usable estimate. On the busy host that gave 3.0, 2.8 and 2.9 s. Then we tried it on a quiet one, with three new rushes:

| While analysts wait, kept on read | p99 wait for a usable estimate, s |
| --- | --- |
| 12 | 1.56, 1.54, 1.69 |
| 4 | 1.48, 1.39, 1.31 |
| **2** | **1.21, 1.17, 1.35** |

They ran in that order each time, which may flatter the last. **We had tuned for the wrong machine**, the one that we were sitting at.
A cluster's hosts should not be that short of memory, so the thresholds were removed, and a column is kept on its second read as it was.
The price is known: on a starved host, the worst of a rush can take about twice as long.
