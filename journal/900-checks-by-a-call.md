# 900. Asking for a table's check by a call

## The problem

Every exact answer of a large table asks the first member to compare the table with its source ([entry 840](840-current-exact-answers.md)). The request and the reply were
both writes of the table's entry. Every node watches that entry, and works out its lanes again at each write. On 400 machines, etcd sent 6 to 24 MB/s, against 0.1 to 1 with `3d0ee349`,
and a lookup took 5 to 12 s, against about 1 (entry 832).

## The options

| Option | Verdict |
| --- | --- |
| A key of its own for requests, which only the first member watches | Not built. Askers would still conflict on it, and poll for the outcome. |
| **A call to the first member** | Built. A check that finds no change writes nothing, unless the stored time is a period old. If the call fails, the second member is asked, and then the node checks by itself. |

The entry's counters stay, since nodes of earlier releases still ask through them.

## Measured

Twenty nodes and etcd shared six busy cores, over a table of 1,100 files. One run each, beside other tests.

| For each exact answer | etcd's watch events: alone; in a rush of 24 | Writes | Reads |
| --- | --- | --- | --- |
| `0bbefb63` | 48; 32 | 10.2; 9.5 | 50; 56 |
| By a call | 8; 8 | 8.3; 9.0 | 43; 43 |

The median waits were **longer** in that run: 0.21 against 0.14 s alone, and 1.5 against 1.0 s in the rush. They cannot be compared, since the new build was less optimised and shared its cores with more tests.
[On 400 machines](833-the-day-on-400-machines-again.md), etcd then sent 0.3 MB/s, and a lookup took 1.2 to 2.3 s, still more than with `3d0ee349`.

## What stands in the way

- While exact answers are wanted, the first member still lists the folder without a pause.
- A small table is listed before every query that joins it. On 400 machines that took the p90 until `started` from 0.17 s to 0.37, and such queries were 7 of the 26 slowest to be usable.
  A table that has not changed for minutes could be checked beside the job, but that changes what `docs/tables.md` promises of estimates.
