# 540. The last retry, and the size of the front end

**The problem.** In a subquery, `depot.id` is a member if the inner column `depot` is a struct, and otherwise a column of the outer table `depot`. The binder knows no computed types. So
[one repair](441-binding-once.md) still planned the query, looked for "Cannot access field" in the error, renamed every table, and planned again.

| Option | Verdict |
| --- | --- |
| Guess from the stored columns' types | Tried before. It refused queries that the release took. |
| Give the binder types | Not built. It would repeat DataFusion's coercion. |
| **Write both meanings, and let a hook of the planner pick one** | Chosen. The hook for operators is given both operands and the schema. |

No table needs another name. DataFusion matches a bare table under any schema, so `"OUTER".depot.id` finds the outer column, and cannot be read as a member. That deleted `table_names.rs`.

**The check,** beside the release. Of 40 queries that were written to mislead this rule, the release answered 38, and the new build gave the same rows. Of 800 random queries of five grammars, it refused none that the release took.
Their `EXPLAIN` was the same, but for the 33 that the release had retried, which lose their renamed tables. Their digests change with that, and a node ignores the digest of another build's plan.

**A wrong guess.** That a struct without such a member should give way to the outer table. DuckDB refuses that query, and so did we, so it stays refused.

**One meaning changed.** If one subquery meant the member and another the table, the retry made both the table, which was [a wrong answer](bugs/sql-member-is-read-as-an-outer-column.md). Each is now decided alone.

## The size

The goal was that `language` should end under its 10,818 lines, before the new forms and functions were added. **It is missed by 1,450 lines.**

| Part | Lines |
| --- | ---: |
| All of it | 15,950 |
| The new forms; functions; ordered aggregates and casts; time zones; views | 1,646; 994; 486; 388; 165 |
| **What the goal counts** | **12,271** |
| Of that: continued tables, hidden columns and members, which came later | 244 |
| corrections of wrong answers that were found later, in files of their own | 345 |
| one walk of the syntax tree, which shortens the build | 162 |
| all that was there before, with its later fixes | 11,520 |

The first attempt, the binder, is 1,110 lines with its list of rules, and replaced about 700. This second one looked for what is repeated or dead. The compiler finds nothing dead. A search for runs of four
like lines found 32 pairs in 122 files, nearly all of them the bare methods of a trait. Six wrappers of optimiser rules became one, two searches of a query's own expressions one, and a dozen copies of small helpers four. With the retry, that saved 135 lines,
and the forms below added 180. The rest corrects one value or type at a time to DuckDB's.

## What analysts write

All 66 everyday statements run on 30 million rows, and the 62 queries among them have DuckDB's answers. Then 62 new ones were written, on purpose at the edges of those forms. The release refused 25 that DuckDB answers.

| Now | Which |
| --- | --- |
| Run | `PIVOT t ON k IN (…)`, `UNPIVOT t ON …`, `geomean`, `weighted_avg`, `yearweek` |
| Refused with advice, where it was a bare error | `SUMMARIZE`, `* RENAME`, `typeof`, `round_even`, `string_agg` over a sliding frame |
| Still refused with no advice | `n: count(*)`, a slice of text, a list of formats for `strptime` |

The others had advice already. A series of dates gives dates here and timestamps in DuckDB, which stays, since stored queries may rely on it.

The worst gap was found by accident, and by no grammar: [a third join `USING` one column](bugs/sql-third-using-refused.md).
