# 460. What the tests waited for, and where they raced

`make test` took 30:23 on an idle machine, and 35:12 in the next run there, in which one test also failed at random. The goal is 30 minutes.

## Time

Only the `computing` lane differed much between those runs: 13:12 against 18:53. Compiling did not, so the processor was not the cause.
The test that failed had probably [slept for 600 s](bugs/changed-tests.md), which may explain most of that difference.
Its recorded tests took 14,400 s for 10,900 CPU-s, and some honesty gates 68 s for 20. They make a cut every 10 ms, each cut is synced, and 45 workers share one disk.

| Option | Outcome |
| --- | --- |
| Cheaper clusters and tables | A wrong guess. Four nodes start in 0.4 s, and large tables are made once. |
| **The shared clusters in `/dev/shm`** | Chosen. Five paced jobs took 3.5 s where they took 6.6 on the disk; with etcd, 5.4 against 5.9. That is one run each, at a load of 30. At a load of 200 the longest gates were no quicker than their records. |
| Every test's folder in memory | Not tried. Fault tests should meet a real disk. |
| More workers, or more tests in the `waiting` lane | Not tried. Either crowds tests that have timeouts. |
| **`heavy` takes the cores that `waiting` has left** | Chosen: five workers, not four. |
| **No test queues behind the longest** | Chosen. A worker is given its next test early, and used to get the shortest, which left the middling ones for last. It now gets what it would if it could wait. With both changes, a simulation of the lane ends with its longest test, at 460 s. The lane took 651. |

| From a clean checkout, with those changes | Compile | `computing` | `heavy` | All, and passed |
| --- | --- | --- | --- | --- |
| `4d997158`, beside other builds, with stale durations | 8:00 | 13:08 | 9:29 | 30:39 |
| `aeb72b9f`, alone | 6:41 | 11:37 | 7:55 | 26:17 |
| `090a2f66`, the same code, in CI | | | | 27:00 |

So it has passed three times running, and the last two within 30 minutes.

## Races

| Method | What it found |
| --- | --- |
| Repeating the newest tests, up to 14 times, on four crowded cores | [An early answer that failed its job](bugs/sql-early-second-aggregate-fails-its-job.md), in 4 of 14 runs of a test that had passed two full runs |
| Logging both sides of each comparison that passed, by `pytest_assertion_pass` | Nodes of 128 MiB peak within 6 to 12% of their limit in a dozen tests, and one passed it: [their code came back too soon](bugs/jobs-code-pages-pass-a-small-budget.md) |
| Delaying the client by up to a second, at random | Nothing more |
| Reading the failures of a run on an overloaded disk | A watch that followed its submit got a 503 if the job's first state took a second to store. It now waits for five. |
| Reading | Three fault tests raced the end of a short job, and tests of a shared cluster assumed that it ran no other job: see [the changed tests](bugs/changed-tests.md). |
| Logging each gate's margin | Nothing. I feared that a gate of only 20 or 40 intervals would fail by chance. But with seeds, two runs' first estimates were always the same, and their last in 36 of 40 pairs. The least share held was 94.2%, against 90%. |

## Failures that are still known by their text

A changed file, a missing one, and a build that has gone end a job as `Ending::Failed(String)`. To store a kind there takes a new format, since the release of format 5 must list those
jobs during a rolling upgrade. So they wait for format 6. A new variant of `Failure` alone would not remove the matching, and would slip past the places that take `Permanent`
to include a missing file, such as the one that reads the table in place of a lost sample. A match never decides by itself that a table has changed: it only starts a check of the table.

## A race that two runs found

`0e443cfa` passed in 29:08, beside other work. `afafa779` then took 24:22 alone, and failed one test, whose helper [read a sink's error twice](bugs/changed-tests.md). After that mend only its file was run again.
