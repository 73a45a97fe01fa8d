# One binder

## The problem

DataFusion resolves names while it plans, and has no step before that at which we could. So we learnt what a name meant by failing:

| To learn | We |
| --- | --- |
| whether a name is an alias | planned, found the unknown name in the error, substituted one use, and planned again, up to 200 times |
| where that name is, under `-` or `NOT` | planned once more, with a checking call around each use |
| the columns of a `FROM` | added a column that no table has, and read the list in the error |
| whether a name in a subquery is ambiguous | planned again, with each bare name wrapped in `coalesce` |
| whether a `REPLACE` replaces anything | planned again with its column renamed, and compared the plans |

`COLUMNS(*)` showed where that ends. It needed the list of columns, and in `WHERE` the probe could not be reached at all. The first attempt hid
the condition in the unused `PREWHERE` clause while the probe failed.

## Options

| Option | Verdict |
| --- | --- |
| Ask DataFusion for each `FROM`'s schema through its `RelationPlanner` hook | Not built. It sees one table at a time, after the `SELECT` has been taken apart, so it cannot rewrite the list. |
| Plan `SELECT * FROM …` for each `FROM` | Not built. It needs the `WITH` queries and outer scopes rebuilt around it, and is quadratic in the depth. |
| Derive the columns' names from the catalog and the text | Chosen. Names need no types, and every computed column already has an alias. |

`language/binder` walks the tree once, with a stack of scopes. It never reports an unknown name, so if its idea of a table's columns lacks one,
the planner still has the last word, unless an alias has that name too.

## What it gained

CPU-seconds of the whole command on a table of 500 rows, three runs in turn on a busy machine. The new build had less optimisation, which is why it
is slower with the aliases spelled out.

| Query | Before | After |
| --- | --- | --- |
| `SELECT 1` | 0.14 to 0.18 | 0.17 |
| 190 uses of an alias | 0.49 to 0.57 | 0.23 to 0.25 |
| the same, spelled out | 0.18 to 0.21 | 0.24 to 0.26 |

An alias now costs nothing, and there is no limit of 200 uses. The code is hardly shorter: 669 lines went and 634 came.

## Wrong guesses

- "A column of any outer query wins over an alias." Not one that `USING` has merged: DataFusion sees two columns there, skips both, and the
  old code then found the alias by accident. One record of `aliases.slt` caught it.
- Two tests of cancelling relied on the slowness. They now use the search for an error's place, which still plans up to 64 times.

## What still plans twice

Three repairs run only after a failure: numbering subqueries whose names collide, naming subqueries that have no alias, and renaming tables that
share a column's name. The last two still match on the error's text. Each could be applied to every query, but that changes names in the plan, and
so [the digest](104-editions-of-sql.md) of stored queries. They would have to stay for the first edition either way.
