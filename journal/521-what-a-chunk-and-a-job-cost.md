# 521. What a chunk, a refresh and a job cost

The setting is that of [520](520-unpacking-at-the-speed-of-memory.md). About half of the main query is paid for each chunk, not each row, and no function has over 4% of that.

| Experiment, in turn with the same build | CPU over that without it, for each workload tried | |
| --- | --- | --- |
| A thread reuses its last large blocks, for requests up to a third smaller | 0.89 to 1.03, with a median of 0.96 | |
| The same, up to a seventh smaller | 0.95 to 1.02 | |
| 255 small blocks of a size in place of 32, prefetched | 0.97 to 1.05 | Removed |
| The program's code in huge pages | 0.98 to 1.09 | Not built |

A quarter smaller was chosen, and not timed. Nothing counts a block's waste, and this is little more than mimalloc's own.

| Change | Share of the profile, before and after |
| --- | --- |
| A refresh aggregates the sampled keys of many pages together | `transit_by_service`: 24% to about 3%. In turn, its median went from 10.1 to 6.4, with 520. |
| Only the sampled keys of a distinct count are listed | `customers_by_depot`: 19% to 14% |
| The node that planned a job reuses its logical plan | To a usable estimate: about a tenth, to under 1% where stacks were whole |
| Tiny runs are merged with no forecast; text entries are compared directly; a value is stamped through its open file | 1.6%, 2.8% and 0.7% before; not measured after |

## The embedded metadata

It is 16% of the way to a usable estimate here. A job makes nine writes, with about 35 syncs. Syncs are nearly half of the cost. Creating files is a sixth to a third, much of it because
this ext4 has no journal, and so searches past recently freed inodes. Three designs were rejected without a trial:

- **Reusing files.** A paused node of the last release would take another version's bytes for damage, or stamp them as durable.
- **Creating files ahead.** It spares one sync of three, but a folder that is restored under a running node would lose them.
- **One log.** It needs a new format, and a lock that a frozen process could hold.
