# 441. Binding once

**The problem.** Three repairs planned a query, searched DataFusion's error for a phrase, changed the text and planned again: up to six times, and so up to 390 times to locate an error. A reworded
message would have turned each off in silence.

| Option | Verdict |
| --- | --- |
| Always rename everything | Not built. Every `EXPLAIN` and many errors would show our names, and `SELECT t.x FROM (SELECT x FROM t)` would stop working. |
| A third edition, with the retries kept for the first two | Not built. It deletes nothing, and an older node cannot read such a plan. |
| **Let the binder find the clashes** | Chosen. It already knows each scope's columns. |

The binder need not predict exactly where DataFusion fails. It must find every such case, and a cure must be harmless in the others. If it finds a clash, it renames and walks the syntax once more, and DataFusion plans once.

**The check.** A new grammar writes only queries with clashing names. Of 1,000, the new build refused none that the old one took, and took 3 that it refused. 472 got other internal names, mostly
an alias that DataFusion could have done without. In 700 queries of the other grammars nothing changed.

**Wrong guesses.**

- That the digest in a stored plan forbids other names. A node ignores the digest of a plan that another build made, and two builds never share a job.
- That names are enough. `depot.id` is a member if the inner `depot` is a struct, and otherwise a column of the outer table. The binder knows the types of stored columns, and not of computed ones. For those it
  renames only if nothing in the query could be such a struct. Otherwise DataFusion reads the member, or refuses the query, which the retry would have rescued.

**The review.** About 130 queries, written to mislead the binder, ran beside the release. Three forms that it took were now refused.

| Form | Change |
| --- | --- |
| A computed column with an outer table's name, if any struct or map is near | That retry is back, and the guess about structs is gone. Only the planner knows a computed type, and a stored query must keep running. So one of the three retries remains. |
| A column of `* REPLACE`, or of `*` over a `FULL JOIN ... USING`, in a subquery with no alias | The binder knows that such a column has lost its table's name. |
| `t.*` through a subquery with no alias, which a needless alias hid | It counts as naming the table, as `t.x` did. |

One such form is left: `t.id` through `(SELECT id AS id ... FROM t)`, when another column clashes. DuckDB refuses it too.

It also found [a wrong answer](bugs/sql-subquery-without-alias-hides-an-outer-table.md) of both builds, which no retry could have mended, since DataFusion reports no error.

**The size.** `language` grew by about 250 lines, to 15,900, so the goal of under 10,800 is missed. About 3,300 are the forms, functions, zones and views that came after that goal was set. Binding was never the bulk: the binder
is 1,000 lines, and most of the rest corrects one value or type at a time to DuckDB's. Moving those files to another folder would meet the figure and simplify nothing.
