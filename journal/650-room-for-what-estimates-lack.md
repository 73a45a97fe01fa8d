# 650. Room for what estimates lack

## The problem

A tester found eight ways to a narrow interval or an early stop that was wrong. Most had one cause: a step took what it had *seen* for
a bound on what it had not. It used the sampled values of a sum, the weights of the sampled groups, the strata that 64 probes hit, or the
keys of the files that a census had read. A plain aggregate was honest, since its room comes from the index.

## Options

| Where | Option | Why it was or was not taken |
| --- | --- | --- |
| Weighted sums of groups | Give them no interval | Revenue by a joined price is an everyday query, and is honest if the prices are alike. |
| | Add a made-up group to the replicates | It needs the key with the greatest weight, and nothing lists a text key's values. |
| | **Bound the sum's argument for a group of few rows, and move the sum by that in each replicate** | The interval arithmetic for aggregates of aggregates does this already. Shares and ratios above the sum inherit the room. |
| Blocks with wide bounds | More probes | A block that reaches back to 1970 spans half a million hours. |
| | No strata if any block is wide | One misdated row would cost a whole log its estimates by day. |
| | Call a block loose if it spans three strata | That takes in every block that spans a weekend, whose probes are right. |
| | **Loose if it encloses a stratum that it has no probe in, or that another block fills** | For a key that rises with the time, that is a proof: a block that overlaps a stratum has an end in it, or encloses it. |
| NULL times | Say that the groups are unknown | A log with scattered NULLs is honest, and would lose its early stop. |
| | **A stratum of NULLs, sized by the index** | The days' sizes are right too. |
| Ids in new files | No sample while it lacks a file, or room for a key as large as those files | A growing table would seldom have estimates. |
| | **Count the largest keys at the reducers** | The new files are read first, so this is known and not guessed. |

Only the options in bold were built. The factor of eight by which a key may grow is a judgement, and was not measured.

## Forms that lose an interval or stop later

| Form | Now |
| --- | --- |
| A sum over groups whose weight has no bound, such as a quotient by a joined column that may be zero; a weighted `var` | No value of several groups in that query has an interval |
| A window's sum of weighted means, or of totals less a joined target | Wider by one whole group |
| A weighted or filtered sum of groups that is NULL so far | No stop |
| `HAVING` or a top-k on a sum that is zero in a large group's sampled rows | Stops only if the bound decides it |
| A top-k whose ranking is not a column | Stops once the ranking is precise or the rows are well apart |
| `CUBE`, `ROLLUP`, repeated groups, a union with a small branch | Waits for the groups that it was promised to |
| From blocks, by time, with loose blocks or uncounted NULLs | Stops by the general rule for blocks |
| By an id, while a new file has a far larger id | No estimates |
| By an id, a sum or mean of a column with no bounds in the index, while the sample lacks a file | No interval |

## Not done

- `avg`, `stddev` and `lag` over unweighted groups still assume that their frame lacks no group.
- An `ORDER BY` with no `LIMIT`, by an aggregate that is not selected, may stop in the wrong order.
- Keys of two different time columns are probed only along the diagonal of a block's bounds.
