# A metadata store that no frozen process can block

**The problem.** Every cut is stored before anyone sees it, so one conditional write is on the path of every estimate.
On one machine the nodes share the store with no server, and any of them may be frozen at any instruction. That rules
out SQLite and every file lock. All figures are from a 32-core machine shared with other builds (load 23 to 58), on ext4.

## The embedded store

| Compare-and-swap by | Verdict |
| --- | --- |
| `link` to version *n* + 1 | Not built. It succeeds when a name is *absent*, and collecting old versions makes names absent again, so a writer that wakes late can win. |
| One `O_APPEND` log, replayed to find the winner | Not built. It needs only one sync, but trimming the log needs agreement between the processes. |
| `rename` of a head file named for its version | Chosen. It succeeds when a name is *present*, and a random name never returns, so nothing has to be kept. |

Eight processes incremented one counter for 5 s while seven of them were frozen 916 times, four at once for 1.5 s.
They reported 1,773 writes and the counter read 1,773. The eighth never waited more than 21 ms. Power cuts have not been
tested: durability rests on the order of the syncs, which `files.rs` explains.

Leases use `/proc/uptime`, which every process shares and no one can set. This ties the store to Linux.

## etcd

`etcd-client` needs `protoc` to build. We first wrote the messages by hand for `tonic`, and dropped that unrun: it added
eight crates and changed features under DataFusion. The JSON gateway needed no new crate. Its price is etcd's CPU, below.

A frozen member gives no error, so a request also goes to the next member after 250 ms. Nine clients wrote without pause
to three members while one was struck. Each time, the counter agreed with what they had been told.

| Fault | Longest wait of a client | Writes with an unknown outcome |
| --- | --- | --- |
| Follower frozen | 0.01 to 0.51 s | 2 |
| Leader frozen | 1.2 to 1.8 s | 4 |
| Leader killed | 1.5 to 2.0 s | 6 |

A member that runs but is cut off from its peers has not been tried here.

## What it costs

| 2 kB values; median / p99 in ms | Embedded | etcd, three members on one disk |
| --- | --- | --- |
| `put_if`, one writer | 1.1 / 20 | 2.4 / 12 |
| `put_if`, 80 writers without pause | 16 / 46 | 21 / 42 |
| `get`, one reader | 0.08 / 3.9 | 1.3 / 8.0 |
| A frozen node vanishes from a watch (two runs) | 2.6 and 2.8 s | 2.8 and 3.3 s |

**A wrong guess.** We expected 200 idle nodes, each with a lease and two watches, to cost about a tenth of a core.

| Cores used by 200 idle processes | First version | Now | What changed |
| --- | --- | --- | --- |
| Embedded | 0.78 | 0.22 | A poll wakes one thread and not three, every 250 ms and not 200, and says so before it lists. |
| etcd's clients | 0.23 | 0.17 | A watch probes its member only when no renewal has just done so. |
| etcd's three members | 1.28 | 0.52 | The same. |

What is left in etcd is about 2 ms for each renewal. At 1,000 nodes that would be 2.6 cores (a projection). If it matters,
renew over one long gRPC stream. etcd must also run with `--auto-compaction-retention`, or old cuts fill its quota.
