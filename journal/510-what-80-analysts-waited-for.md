# 510. What 80 analysts on four cores waited for

## The problem

[The test of the full load](bugs/jobs-answers-are-late-under-80-analysts.md) had a longest refresh of 8.2 s alone, and of 9 to 13 s on crowded cores, against a promise of 10.
We ran its load on four, three and two cores, with a profile, etcd's counters, and a log of each coordinator's urgings, cuts and answers. The branch `overload-trials-3` has the switches and the log.

| Cause | Evidence | Change |
| --- | --- | --- |
| A queued job's refresh was planned for 5 s, less what the last took from its urging. After an answer that needed no urging, that was taken as nothing. | Of the twelve longest gaps in one run, seven were first urged at 5.0 or 5.1 s. Most were cut just after 6 s, when they became overdue. | The last turnaround, or the answer's effort, is kept. The gap is 4 s, and an answer is overdue from 4.5. |
| Each job read etcd 1.7 times a second, for a cancel and for its client. Once a write took over a second, each of its workers read twice more. | On two cores etcd had 0.14 of a core, writes took 2 s on average, and most clients got 503. | A node makes one routine check at a time, and looks for cancels less often the more jobs it has. A follower skips its check while its node stores job states and hears all its peers. |
| The rush itself swamped a node while a top-k query of that rush was being planned, and that query got 429. | One run of two on four cores. | A large job is refused only if the node was swamped when it arrived. |
| Nodes of 512 MiB near their budget returned every freed page at once. | Page faults were 15% of all samples, and `madvise` 5%. | They keep 32 MiB of [spare blocks](232-the-allocators-misses.md), as nodes of 1 GiB do. |

## Figures

Sixteen nodes on **three** cores, for 45 s, with other work keeping the machine's load at 120 to 145. Each row is one run, and the last is two, of 50 s.

| | Longest refresh; p90, s | Slowest first estimate | Reads of etcd | A write, ms | Chunks; jobs ended |
| --- | --- | --- | --- | --- | --- |
| One routine check at a time | 8.0; 6.3 | 9.2 | 7,067 | 127 | 7,602; 4 |
| Also, refreshes save up their floor for 2 s, and overdue ones for 3 | 8.1; 6.0 | 9.8 | 6,994 | 127 | 7,340; 4 |
| Also the fewer reads, and [the order of 511](511-the-first-seconds-of-an-overload.md) | 7.1; 5.5 | 9.6 | 2,786 | 60 | 8,191; 4 |
| Also spare blocks, the gap of 4 s, overdue from 4.5, and no answer planned after 5 | 5.8; 4.5 | 9.8 | 3,304 | 93 | 10,897; 12 |
| **Chosen:** that, with the turnaround, without saving up, and planned for 6 | 6.8, 7.1; 4.7, 4.8 | 9.9, 11.2 | 3,151, 3,535 | | 14 and 12 ended |

**A wrong guess.** Refreshes used only half of their 15%, so we expected a deeper token bucket to shorten them. It did not, and it would have delayed openings by up to a second.
Planning all answers for 5 s would gain about a second more, but every heavy job would pay for more refreshes on an idle cluster too.

One check at a time was not enough on two cores, where clients still got 503.
**On two cores the chosen build still fails**, in both of two runs. etcd then gets a seventh of a core, and the rush's submits miss its deadline.
On the test's own four cores, which other work shared, the test passed both times that it ran.

Eight runs of 55 s then filled a machine of 32 cores, four each. No client met an error, and the slowest first estimates took 7.8 to 10.5 s.
The longest refreshes took 6.9, 7.1, 7.4, 7.9, 8.1, 8.2, 8.3 and **9.2 s**. Six runs side by side had earlier taken 9.0 to 13.0. So the margin is better, but not wide, and those last gaps were not traced.
