# 431. A merge on all threads, and the page's last faults

A million rows took 1.8 to 3.1 times DuckDB's time to reach pandas, against a goal of 1.5, and [a third of the CPU time](372-a-million-rows-again.md) was the coordinator's merge, on one thread.

| Option | Why it was or was not taken |
| --- | --- |
| Partition by range, as `--output` does | It needs splitters before the reducers sort, and so another shuffle and a stage in the stored plan. Not built. |
| **Merge ranges of keys side by side on the coordinator** | Taken. The last keys of the partitions' frames are splitters for free. Helpers decode, merge and compress, under the job's own memory account. |
| **Sort a partition in one run** | Taken. The buffer follows the node's memory, from 4 to 16 MiB, and one run is no longer merged with itself. |

One node on four cores, at a load of about 250, taking turns with DuckDB. Each figure is the median of seven or eleven runs, in ms. Both builds gave equal frames.

| | DuckDB | Before | After | Against DuckDB | The node's CPU: before; after |
| --- | --- | --- | --- | --- | --- |
| The merge alone | 488 | 975 | 790 | 1.62 | 1,120; 1,050 |
| Both, with four partitions | 453 | 1,042 | 833 | 1.84 | 1,110; 1,040 |
| Both, with eight | 444 | 966 | 776 | 1.75 | 980; 900 |

**That is a fifth less time, and still a miss here.** The larger buffer gains nothing that these runs can show. In its profile the node got only one to two cores, which probably costs it more than it does DuckDB.
A quiet machine was not tried.

| Phase, with eight partitions | ms | Cores that it got |
| --- | --- | --- |
| Scan, and group equal rows | 240 | 0.9 |
| Each partition merges, sorts and stores | 200 | 1.4 |
| The coordinator decodes, merges and compresses | 200 | 1.3 |
| Sync the file, and send it | 160 | 0.4 |

LZ4 and `memmove` have a tenth of the CPU time each, and no other function has over 6%. What is left is that plain rows are hashed, sorted and stored twice, which DuckDB need not do.

## What an interface adds to a usable estimate

Medians of 20 runs on the build before this work, at a load of 115, against HTTP's 86 ms: Python −1, psycopg −4, and **the command 22**. On a small result the command added 16. The goal is 20.

The command takes 12.6 ms of CPU, and `--version` alone 7.9. That is the loader: 391,000 relocations, and the 1,900 page faults that they cause. Our own code has 11% of the profile.
Turning huge pages off [saved 1 to 2 ms](194-what-the-interfaces-cost.md). Linking at a fixed address would end the relocations, but would take address randomisation from the server, which is the same binary. It was not built.

## The page

| Fault | Options | Chosen |
| --- | --- | --- |
| A count of 1 was shown as 18 | | It is now ["1 so far"](430-estimates-as-a-new-user.md), in every client, if the table samples that id. A rare group of any other key is still scaled, with `± ?`. |
| Another query cancelled a job whose address had been copied | A cancel that yields to other followers; notice that the page lost the focus | The second. A colleague opens the link minutes later, when the first would long have cancelled. The page says that the job was left, and has a button to stop it. |

Any other window takes the focus too, so some jobs are left needlessly. They then run behind all others, as after closing a tab. A headless browser has no address bar, so the test sends that event itself.

Screenshots at 1366 by 650 showed the list of completions staying open over the toolbar after Run. Run now closes it.
